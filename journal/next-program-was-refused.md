# A rank's next program was refused after a fault

**Found by** an independent test of the clients, in launches of over 16 ranks that start a program for each output. 598ee29 had no such check, and passed.

**Symptom.** Every later program of a rank was taken for [another simulation](two-launches-had-one-name.md#simulations-in-turn). That happened if the pool was down while one closed, or after each of three helpers had been paused once.

**Cause.** Only its leaving told the roster that a program had sent anything, and a leaving is tried once. And each member counted its programs and senders by itself, so once each had missed a different leaving, none had the full count.

**Fix.** Programs are ordered by their start, and only the latest must have sent and left: it could not have sent, unless those before it were in order. A quorum has that fact, and the greatest of the members' answers shows it.
Uniting the members' lists of programs would also do, but the answer would grow with each output.

**What failed.** For the outage, a program told the roster at its first block. An independent test then showed that such a word is stale if the program crashes: the script's restart was mixed into a half-sent step.
The 16 ranks that keep watch had always had that fault. Now only a leaving counts, so a program that closes while the pool is down has its successor refused, in a launch of any size. The pool has heard the same as from a crash.

**Tests.** `Roster.MembersThatEachMissedAnotherLeavingStillVouchForTheLatestProgram` and `test_a_program_may_not_follow_one_that_crashed`. `test_a_program_may_follow_one_that_closed_while_the_pool_was_down` is expected to fail.

**What is left.** A program that has left, connects again and then crashes still counts up to its leaving. An independent test of the clients showed that its restart is then mixed into the half-sent step. No fix was tried, and `test_a_program_that_connects_for_each_output_and_crashes_is_kept_from_its_restart` is expected to fail.

A program could instead say, before its second step, that it may go on: one with a single output could then be followed after an outage. That was not tried.
