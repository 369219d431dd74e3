# A pool started on a bucket without its volume

**Found by** a tester of upgrades and restores. `up`, a new helper and `migrate` each took the empty bucket for the store. Saved steps were gone once the volume was back. A user's packs also went to such a bucket in a running pool, if it was one of several shards.

**Cause.** Whoever met an unmarked bucket gave it an id. And one kind of write skipped the look at that id.

**Fix.** As with a folder, only `init` and a new pool's `up` mark a bucket. One with neither a marker nor a simulation is down. Every kind of write looks.

**Test.** `test_nothing_starts_on_a_bucket_that_has_lost_its_volume` in `tests/cli/test_folder_identity.py`, and `SameBucket.TakesNoKindOfWriteOnceItsIdHasChanged`.

**Cost.** After `init --offline`, the operator must mark a new bucket.
