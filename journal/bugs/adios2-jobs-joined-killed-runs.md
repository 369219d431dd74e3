# ADIOS2 jobs joined killed runs that could not take their steps

**Found by** a tester of [an earlier fix](append-after-a-kill-shifted-a-rank.md), which had left jobs of one rank out.

**How it showed.** All jobs have one named `Run`. A job of one rank appended to a killed run that a later one had superseded, and exited with 0, but the timeline lacked its steps.
Its restart with `AppendAfterSteps` got a conflict. And after a killed append, every job that wrote anew got "step numbers must rise".

**Cause.** Each joined the first run that was open and had its number of writers.

**Fix.** Any job passes over a superseded run. With `Finish=true`, a job of one rank also passes over a run whose steps it would replace, since it has no peer to agree with.
One of any size that writes anew passes over a run that an append declared, which all its ranks see alike.

**Test.** `test_a_job_passes_over_an_open_run_that_cannot_take_its_steps`.

**Cost.** One more call if a job of one rank joins a run that has steps. A killed run that is passed over stays open until `tidepool close`.
