# ADIOS2 jobs joined killed runs that could not take their steps

**Found by** a tester of [an earlier fix](append-after-a-kill-shifted-a-rank.md), which had left jobs of one rank out.

**How it showed.** All jobs have one named `Run`. A job of one rank appended to a killed run that a later one had superseded, and exited with 0, but the timeline lacked its steps.
Its restart with `AppendAfterSteps` got a conflict. And after a killed append, every job that wrote anew got "step numbers must rise".

**Cause.** Each joined the first run that was open and had its number of writers.

**Fix.** Any job passes over a superseded run. With `Finish=true`, a job of one rank also passes over a run whose steps it would replace, since it has no peer to agree with.
One of any size that writes anew passes over a run that an append declared, which all its ranks see alike.

**A bug that this caused.** Its tester killed an append in its first step. A job that wrote anew passed that run over, and the next append joined it, out of readers' sight: only a run with steps was checked.
A job of one rank now always checks. One of several cannot, since its peers may have joined that run and gone on to a later one. That is left for [a kill in the first step](append-after-a-kill-shifted-a-rank.md), if the job writes anew or has `Finish=false`.

**Tests.** `test_a_job_passes_over_an_open_run_that_cannot_take_its_steps` and `test_and_one_that_was_killed_before_its_first_step`.

**Cost.** One more call for each run that a job of one rank opens. A killed run that is passed over stays open until `tidepool close`.
