# A copy of a shard got the only copies of blocks

**Found** by an independent test. A shard was moved by copying, and one machine kept the old pool file. Its helper joined and wrote packs to the old place. Their steps were published, and did not read.
Release 0.3.1 refused that helper.

**Cause.** So that a silent shard keeps no helper out, the [proof of the store](helper-with-another-store.md) had been cut down to the catalog. A copy of a shard has the marker that ties it to the catalog.

**Fix.** The anchor's entry has its store's location. A helper with another location proves every shard, and so only such a helper needs them all. The test is `test_a_helper_that_has_a_shard_elsewhere_joins_unless_that_is_a_copy`.

That left a copy that one machine has mounted at the shard's own location. So at its start any other helper leaves its file on each shard that answers within 1 s, and names those in the catalog's file. A fellow that finds the shard's marker and not the file says that it is missing.
A shard gets one such call at a time, so one that hangs keeps one thread. The test is `test_a_helper_that_has_a_copy_mounted_at_a_shard_s_place_is_refused`.

## Still open

A copy at the shard's own location passes for it, however old, and gets packs that the real shard then lacks.

- It may take the shard's place for all helpers. That needs a [count](../counts-in-the-store.md) on each shard. The test is `test_a_running_pool_gives_no_block_to_a_copy_of_a_shard`.
- One machine may get it mounted after its helper has started, or the shard may be silent at that start. A helper could prove each shard before its first pack there, in the background.
