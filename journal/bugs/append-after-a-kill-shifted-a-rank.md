# An ADIOS2 append after a kill shifted a rank

**Found by** a tester of the connectors. Release 0.3.0 does the same.

**How it showed.** A job with a named `Run` was killed with one rank a step ahead. In its restart, the other rank completed that step, and the first then began one later. Each published step mixed two of the solver's.

**Cause.** Ranks agree on where to begin only because no step of a new run is complete before all have looked. The restart had joined the open run.

**First fix.** An appending job of several ranks took the name after the newest run with a complete step. That left `Finish=false`, and a job that died in its first step.
Applied to those too, it split a program in which ranks 0 and 1 append, and then ranks 0 and 2: rank 2 makes the same calls, and finds the same run, as a rank of a restart.

**Fix.** [No opening joins another's run](../adios2-openings.md), and an append closes the killed one before it reads its end.

**Tests.** `test_an_append_after_a_kill_keeps_its_ranks_in_step`, the same `_if_runs_are_left_open`, and `test_other_ranks_of_a_program_append_in_their_turn`.
