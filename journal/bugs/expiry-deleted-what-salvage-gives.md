# Expiry deleted a run that had arrays to salvage

**Found** by the tester of open leads: the parts of a whole step that was never ended, and blocks whose ledger snapshots were away.

**Cause.** It asked only whether the newest snapshot had votes, and took no snapshot for an empty one.

**Fix.** `has_anything_to_salvage` examines the steps with the calls that `salvage` makes. A lost snapshot is an error, which `status` shows.

**Test.** `test_the_parts_of_a_step_that_was_never_ended_keep_their_run` and `Visit.KeepsARunThatHasLostItsLastSnapshot`.

**Cost.** A few listings when a run expires.
