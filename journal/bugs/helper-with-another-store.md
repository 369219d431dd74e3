# One helper with a copy of the store lost acknowledged blocks

**Found** by an independent test of the operator's tools. A store was moved by copying, and one machine kept the old pool file. Its helper joined, wrote its packs to the old place,
and told the other holders to drop their copies.

**Cause.** Nothing tied a helper to the store of its fellows.

**What failed.** The first fix had the pool's first helper leave a file in the store, which every joiner had to find. A copy that was made while the pool ran had that file too, and an
independent test lost steps that way. Purging the file refused every joiner. No file that is already there can tell a copy from its original.

**Fix.** One helper, the anchor, names itself in etcd. Any other writes a new file in each part of its store, and the anchor or a helper that has done the same must find it. The joiner writes
and the fellow reads, so a mirror that follows the store fails too. Until then every call of the store fails as in an outage, which all parts of a helper already survive. So a helper
that cannot be checked yet may join, hold blocks and vote. It does so only if its fellows cannot write either, or do not answer: at first two helpers without the mount joined, and an independent test saw them stop all publishing. If it turns out to have another store, it drains and exits with the cause.

A helper becomes the anchor when no proved one has a lease or answers, or when the only one cannot check a file for 5 s. All others then prove their store again, so two stores are never in use together.
If they turn out to have another store and are the larger group, they take the anchor back: at first one helper with a copy could oust a paused pool.

**Helpers without the mount that joined in an outage** stayed in after it, and an independent test saw them stop publishing: a block or a ledger may have only such helpers. One that has never had the store now keeps asking its fellows. If two of them are proved, and their store has worked for 4 s while its own has not, it drains and restarts, and so waits outside like any other.
Passing only the awaited records on was considered, and would have left the ledgers that have three such members. Helpers whose mount fails later, after they have used it, still stay, and `status` names them.

**A full store kept every starting helper out,** as an independent test of the operator's tools found. The helper's own check writes a byte, and its fellows' wrote an empty file, which a full file system takes. Both write a byte now.

**A newcomer with no route to its fellows took the anchor,** and shut them out of the store for 5 s. It took any failure to connect for the end of a process. Now only a refused or reset connection counts, or another incarnation at the address. A firewall that refuses connections still looks like that.

**A helper with the wrong store that started first** made the right ones refuse. Each entry in etcd now has its helper's store, and nobody becomes the anchor while a helper that has not drained had another. A copy has the same id, so the entry has the store's location too, and a newcomer with another location waits for one of those helpers.
The test is `test_a_newcomer_with_another_store_does_not_shut_out_a_killed_pool`.

**After a clean stop** the first store still counted, since a pool got a new store by just the same steps. Now [etcd keeps the store's id](../generation.md), and a new store takes `tidepool take-over`. The test is `test_a_helper_with_the_wrong_store_does_not_shut_out_a_stopped_pool`.

**Tests.** `tests/cli/test_other_stores.py`, `tests/cli/test_missing_mounts.py`, `tests/faults/test_cut_off_newcomer.py`, and the full store in `tests/store/test_slow_restart.py`.

**Cost.** A join takes a write, a read and a removal in each shard, and one call. After a power loss, helpers that start within 5 s wait that long for the store if two others stay dark.

## Still open

A copy of a stopped pool's store has its id, and a folder that has drained has no count. So the copy counts if its helper starts first, and the helpers with the real store are refused. The test is `test_a_helper_with_a_copy_of_the_store_does_not_shut_out_a_stopped_pool`.
Nothing is deleted from the real store, and one helper alone saves no block. But if several have the copy, jobs go on from what it has, and their steps go there.

These are also the steps by which a stopped pool's store is moved or restored. A count in etcd, raised as the last helper drains, would tell an older copy from a whole one, and then only the older would need `take-over`.
