# A copy of a shard got the only copies of blocks

**Found** by an independent test. A shard was moved by copying, and one machine kept the old pool file. Its helper joined and wrote packs to the old place. Their steps were published, and did not read.
Release 0.3.1 refused that helper.

**Cause.** So that a silent shard keeps no helper out, the [proof of the store](helper-with-another-store.md) had been cut down to the catalog. A copy of a shard has the marker that ties it to the catalog.

**Fix.** The anchor's entry has its store's location. A helper with another location proves every shard, and so only such a helper needs them all. The test is `test_a_helper_that_has_a_shard_elsewhere_joins_unless_that_is_a_copy`.

That left a copy that one machine has mounted at the shard's own location. So at its start any other helper leaves its file on each shard that answers within 1 s, and names those in the catalog's file. A fellow that finds the shard's marker and not the file says that it is missing.
A shard gets one such call at a time, so one that hangs keeps one thread. The test is `test_a_helper_that_has_a_copy_mounted_at_a_shard_s_place_is_refused`.

## Counts on shards

That still left a copy that takes the shard's place for all helpers, or for one that has started already. So a shard has a [count](../counts-in-the-store.md) too.

The oldest helper raises it every 10 s while the pool has a run in use, and notes all shards' counts in one file of the catalog. Every helper reads that file as it raises its own count.
Wherever a shard had to show its marker, as after each write, it must now also show a count that is no lower. In a folder each helper also keeps to the stamp that it first saw, so a copy made by a program shows at once.
A shard that fails this is away: packs go to the others, and `status` names it. `take-over` begins the counts anew under another name, so a higher count from before it proves nothing.

| Option | Why not |
|---|---|
| Each helper counts on each shard, as in the catalog | About four requests for each helper and shard in each period: 8,000 a second with 512 helpers and 40 shards. A new helper would have no count |
| The count in the shard's marker, which is read anyway | A late write of it would undo the seal of a retirement |
| The stamps in the catalog | Machines may see different stamps for one file, and a stopped pool's shard could no longer be moved by copying |

**Cost.** Each read of a shard's marker has one listing of two or three names beside it, at the same time. In a bucket that is one more request for each pack. Each helper makes two more requests to the catalog in each period, and the oldest makes five to each shard. These are counted from the code, and were not timed.

**Tests.** `tests/cli/test_copied_shards.py`. A snapshot or a bucket that is as fresh as the last count [passes for the shard](../counts-in-the-store.md#what-has-no-fix).
