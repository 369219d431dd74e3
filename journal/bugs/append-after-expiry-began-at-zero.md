# An append after expiry began at step 0

**Found by** a tester of the connectors.

**How it showed.** Once a run had expired, or `rm --all` had deleted it, the next append began at 0. A later `AppendAfterSteps` then kept steps that were abandoned.

**Cause.** The search for the last step left deleted runs out.

**Fix.** A deleted run counts for as long as it replaces older ones in the timeline.

**Test.** `test_appending_counts_the_steps_of_a_deleted_run`.
