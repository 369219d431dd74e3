# A rank's next program was refused after a fault

**Found by** an independent test of the clients, in launches of over 16 ranks that start a program for each output. 598ee29 had no such check, and passed.

**Symptom.** Every later program of a rank was taken for [another simulation](two-launches-had-one-name.md#simulations-in-turn). That happened if the pool was down while one closed, or after each of three helpers had been paused once.

**Cause.** Only its leaving told the roster that a program had sent anything, and a leaving is tried once. And each member counted its programs and senders by itself, so once each had missed a different leaving, none had the full count.

**Fix.** A program tells the roster at its first block, and repeats that until it is heard. Programs are ordered by their start, and only the latest must have sent: it could not have, unless those before it were in order.
A quorum has that fact, and the greatest of the members' answers shows it.

Uniting the members' lists of programs would also do, but the answer would grow with each output.

**Tests.** `test_a_program_may_follow_one_that_closed_while_the_pool_was_down`, which fails without the fix, and `Roster.MembersThatEachMissedAnotherLeavingStillVouchForTheLatestProgram`.

**Cost.** One more synced CHECK from each rank of a default run, at its first block. A pool that saves that block, goes down before the CHECK, and stays down until the program has exited still has the next one refused.
