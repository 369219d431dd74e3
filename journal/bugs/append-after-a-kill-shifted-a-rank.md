# An ADIOS2 append after a kill shifted a rank

**Found by** a tester of the connectors. Release 0.3.0 does the same.

**How it showed.** A job with a named `Run` was killed with one rank a step ahead. In its restart, the other rank completed that step, and the first then began one later. Each published step mixed two of the solver's.

**Cause.** Ranks agree on where to begin only because no step of a new run is complete before all have looked. The restart had joined the open run.

**Fix.** Before it opens a run, an appending job of several ranks asks for the newest one with a complete step, and takes the name after it.

**A bug that this caused.** The killed run stayed open, and the tester of the fix found that a later job wrote into it, out of readers' sight. A rank that finds its own steps in a run now passes it over if a later run has any.

**Test.** `test_an_append_after_a_kill_keeps_its_ranks_in_step`.

**Cost.** Two or three more calls at a process's first append.

**Left.** With `Finish=false`, programs go on with one open run on purpose, and a job that died in its first step leaves no complete one. A rank cannot tell its living peers' endings from a dead job's.
A job that writes anew still joins a killed run that is the newest, and gets an error unless it repeats that run's steps.
`test_also_if_its_runs_are_left_open` is expected to fail.

**An attempt for `Finish=false` failed.** With the fix applied to those jobs too, that test passed. But a program in which ranks 0 and 1 append, and then ranks 0 and 2, lost its second step.
Rank 0 went on with its open run, as the manual promises, and rank 2 took itself for a restart and began the next. Both exited with 0, and neither half was published.
Rank 2 makes the same calls, and finds the same run, as a rank of a restart. `test_other_ranks_of_a_program_go_on_with_the_run_that_it_has_left_open` now holds that case.
