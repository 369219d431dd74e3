# A helper that started while the store was down took no blocks

**Found** by an independent test of the whole product, with a power loss during an outage of MinIO.

**Cause.** The process opened and checked the store before it did anything else.

**Fix.** A thread of its own does that, and the helper waits for its first try only, for 2 s at most. Until it succeeds the store looks down, which helpers bear anyway. If the store turns out to be unfit, the helper drains and exits with the cause.

**Test.** `test_helpers_that_start_while_the_store_is_down_take_blocks`, which fails without the fix.

**A wrong guess.** At first a helper joined whenever its own write failed, on the thought that its partners would do the writing. An independent test of the fix started two on machines without the mount. They were each other's partners,
and publishing stopped. Now such a helper [stays out](helper-with-another-store.md) while a fellow can write.

**Cost.** Helpers without the mount that join during an outage still hold up publishing after it, until they are drained. `status` names them.

## What must still wait

A run waits for the store if *all* members of its ledger have restarted. They cannot tell a plain power loss from two other histories, in which etcd and their disks say just the same:

- Another pool has adopted the run meanwhile. `adopt` tells only the store.
- etcd has been restored from a backup, and the ledger had moved on to helpers that are not back yet. Their own dropped copies may have come back from the journal.

In both, a block that they acknowledged would be lost. A synced list of each helper's unsealed copies would rule out most of the second, but nothing on this side rules out the first. One member that has not restarted is enough to go on.
`test_a_run_goes_on_if_its_whole_ledger_restarts_while_the_store_is_down` is expected to fail.
