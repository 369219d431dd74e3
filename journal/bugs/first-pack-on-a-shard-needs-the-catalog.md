# A run's first pack on a shard needs the catalog

This bug is open.

**Found** when `test_ranks_go_on_while_the_catalog_is_away` failed in one run of 24. The catalog went away just after the first step, and no shard got a pack in the next 5 s. Ranks were answered as usual.
The helpers logged `shard 2: cannot reach the store at` the catalog's path, and the same of the other shards.

**Cause.** Before a run's first file on a shard that is a folder, `follow_owner_on_shard` reads the run's owner from the catalog, to set who may read there. `ShardSet::ask` counts a failure of that read as the shard's own.
That is probably why the runs that had folders there wrote nothing either, but it was not traced.

**Effect.** Blocks wait on the helpers until the catalog is back, so a long outage fills the staging space sooner. Shards that are buckets do not make that read.

**A likely fix, not built.** Make such a folder private until the owner can be read, as is done when the owner's file is damaged, and open it afterwards. At the least, do not blame the shard for the catalog's error.

**Tests.** `test_a_run_begins_to_use_a_shard_while_the_catalog_is_away` is expected to fail. It checks the promises after the catalog's return, and passes if the catalog answers.
The first test now waits until each run has a pack on each shard, so it no longer meets this case by chance.
