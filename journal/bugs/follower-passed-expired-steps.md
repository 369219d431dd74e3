# A follower passed over expired steps in silence

**How it showed.** With `keep_last=2`, a consumer paused after its first step. It then got the last two of eight, and ended as if it had seen all. Whole steps may have any numbers, so it could not tell.

**Cause.** A wait gave the first step that was still there, in every language.

**Fix.** A wait fails at a deleted step, unless its caller has asked to skip those. Readers that take their steps from a listing, as those of a timeline and of ADIOS2 do, add each run's first missed step to the list, so the error comes in its turn.

Snapshots that a run has asked to drop are no error. An emptied manifest does not show why it went, so the pool marks those steps before it drops them.
One mark for the whole run was rejected: it would also excuse the expiry of the checkpoints between the snapshots.

A follower with no start begins at the oldest step that is left, as after `rm --before`. In a run with a declared expiry that is an error too, since a consumer that starts late would miss the same steps as one that falls behind.

**Tests.** `tests/reader/test_missed_steps.py`, `Interface.AWaitPassesOverADeletedStepOnlyIfItIsAskedTo`, `test_a_reader_passes_over_a_deleted_step_only_if_it_is_told_to` and `tests/fields/reading.f90`.
