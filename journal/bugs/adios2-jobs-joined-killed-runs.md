# ADIOS2 jobs joined killed runs that could not take their steps

**Found by** a tester of [an earlier fix](append-after-a-kill-shifted-a-rank.md), which had left jobs of one rank out.

**How it showed.** All jobs have one named `Run`. A job of one rank appended to a killed run that a later one had superseded, and exited with 0, but the timeline lacked its steps.
Its restart with `AppendAfterSteps` got a conflict. And after a killed append, every job that wrote anew got "step numbers must rise".

**Cause.** Each joined the first run that was open and had its number of writers.

**Fix.** [No opening joins another's run](../adios2-openings.md).

**Tests.** `test_a_job_of_one_rank_passes_over_a_superseded_run`, `test_a_job_passes_over_an_open_run_that_cannot_take_its_steps` and `test_a_job_passes_over_a_run_that_was_killed_before_its_first_step`.

**Two earlier fixes were undone.** Both judged a run by its steps, and testers broke both.

| Attempt | What it caused |
|---|---|
| A job passes over a run whose steps it would replace | It ended the errors. But if that job died in its first step, the next append joined the older run, and an ADIOS2 reader got no step and no end. Or the append joined a stepless run that was superseded. An error is better than either |
| A job of one rank checks every run that it opens, also a stepless one | One damaged declaration of an old run failed every later job of that simulation |
