# A dead attempt fills the quota

**Found by** the tester of the core.

**How it shows.** A writer dies near the end of a step of 64 MB, under a quota of 100. Its next attempt stays BUSY, and nothing can be deleted.

**Cause.** The first attempt's parts count until the step is published.

**Fix.** If unfinished steps fill a quota, the run that has most of them goes on, up to twice the quota. A writer that dies often enough in one large step still reaches that.

**Test.** `test_a_step_that_was_begun_anew_gets_past_the_parts_of_its_first_attempt`.
