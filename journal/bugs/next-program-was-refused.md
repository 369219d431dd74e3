# A rank's next program was refused after a fault

**Found by** an independent test of the clients, in launches of over 16 ranks that start a program for each output. 598ee29 had no such check, and passed.

**Symptom.** Every later program of a rank was taken for [another simulation](../two-launches-had-one-name.md#simulations-in-turn). That happened if the pool was down while one closed, or after each of three helpers had been paused once.

**Cause.** Only its leaving told the roster that a program had sent anything, and a leaving is tried once. And each member counted its programs and senders by itself, so once each had missed a different leaving, none had the full count.

**Fix.** Programs are ordered by their start, and only the latest must have sent and left: it could not have sent, unless those before it were in order. A quorum has that fact, and the member that has heard most from that program answers.
Uniting the members' lists of programs would also do, but the answer would grow with each output.

In an outage the pool hears the same from a close as from a crash. But a rank's programs share a machine. So a leaving that gets no answer is kept in a temporary file, and the next program sends it before it joins.
The roster orders it like any other visit, so a stale file vouches for nothing, and a missing one only gets the next program refused.

**What failed.** For the outage, a program first told the roster at its first block. An independent test showed that such a word is stale if the program crashes: the script's restart was mixed into a half-sent step.
Then only a leaving counted, and the next test showed the same for a program that had left, connected again and crashed. Now the latest visit of each of the program's processes must be a leaving.
One that has connected more than once must also have exited, since it may be killed between two outputs when its peers have begun the next.
An independent test found that this refused a program whose `multiprocessing.Pool` had terminated its workers, so workers are exempt. It also found that two processes shared one file; each now has its own.

**Tests.** The `Roster` tests of programs, and in `tests/writer/test_default_runs.py`, `test_a_program_that_connects_for_each_output_and_crashes_is_kept_from_its_restart` and `test_a_program_may_follow_one_that_closed_while_the_pool_was_down`. Both fail without the fix.

**Cost.** One failed `lstat` at `open`. A rank whose last program closes in an outage leaves a small file behind. A program that connects several times cannot be followed if it ends by `_exit` without `tidepool_check_at_exit()`, fails, or had an error on its last connection.

**What is left.** A program that is killed between its first two connections has made exactly the calls of one that sends one output, closes and ends by `_exit`, which must be let through. So has one that is killed between its workers' outputs.
`test_a_program_that_is_killed_between_its_first_two_connections_is_kept_from_its_restart` is expected to fail.

## Workers that were taken for programs

An independent test of the clients found two more, which 598ee29 had let through.

- A forked worker that outlived its rank had init for its parent. A process that may be a rank now notes its ancestors as the library loads, and its forks inherit them. That costs one more walk of `/proc`. A fork from before the library is loaded is not covered.
- Python 3.13 begins its fork server's command with another import. The library now looks for the server's own words anywhere in it.

`test_a_forked_worker_may_outlive_its_rank` fails without the first fix. `Launcher.AWorkerOfAnyPythonIsPartOfItsProgram` holds the second.
