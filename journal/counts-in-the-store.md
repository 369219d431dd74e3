# Telling an old copy of the store, and a lost marker

## The problem

A store's id tells it from another store, but not from an old copy of itself. A killed pool that was started on such a copy [gave it the only copies of its blocks](bugs/folder-served-another-store.md).
And the id is in the store's oldest file, which [a lifecycle rule takes first](bugs/expired-marker-stopped-the-pool.md).

## The choice

Each helper keeps a count in `.pools/counters/`, and notes it in its folder once the store has it. The count rises at each start, every 10 s while its pool has a run in use, and every hour otherwise.
A thread of its own does that, so no pack waits. A store with a lower count is an older copy, and counts as down.

In a folder store the helper also notes the birth time or inode of the count's file, so that any copy made by a program shows, however fresh. It looks at that file before and after each write, with one `statx`. In a bucket it reads the file after each pack, manifest and snapshot, which count only then.
On shards, only the first has counts, and a file of a step on another does not wait for it.

A restored store and a real one that is only away look the same, so the operator decides. `tidepool take-over` leaves a file with a random name, and a helper accepts a lower count if the store has such a file that it has never seen.

Each count also has the store's id and the pool's. It is always a young file, so it outlasts the marker, and shows what that held.
Earlier releases left no counts, so there the operator names a helper's folder, which has noted the id. Nothing then proves that the store is the right one, so no command does that by itself.

## Options

| Option | Why not |
|---|---|
| Numbered take-overs | A take-over of an old copy can get a number that the helper has seen in the real store |
| One file for each helper, which is replaced | A request that lands late would lower the count, and stop the pool |
| Removing a count when its helper drains | A folder that comes back from an old disk would take the store for a copy. So one small file stays for each folder that has ever served |
| Reading the count only every 10 s | Built first. A copy got blocks in between |
| Raising the count after each write, before anything is let go | Two more requests and a sync of the helper's disk for each pack and manifest. It would shorten what is left below, and not end it |
| Helpers rewrite the marker, so that it never expires | One write just after a volume has left would mark the empty mount point as the store |
| A new id after the marker is lost | Every folder and every running helper names the old one |

## What has no fix

A bucket has no stamps, and a snapshot of a whole file system keeps them. If such a store goes back to a moment after a helper's last count, that helper takes it for its own.

No scheme refuses every such store. Let W be the last write, and let the store go back to just before it. W may be an operator's command or another pool's, or its helper may have died before it told anyone. Then every running helper has seen exactly what it would have seen without W, where it must use the store. So it does, and gives it blocks.
What can be chosen is how much may be missing. That is now 10 s of a pool's own writes, and less would cost the requests above. A folder of release 0.3.1 noted nothing as it wrote, so at its store's location it takes any copy.

The default is safe afterwards. Within 10 s the helper has counted in the store that went back, so the pool refuses the other one, and never goes on without those blocks. A run whose folder lacks a step that its ledger has published takes no job until `tidepool restore`.

A second reading found no fault in that proof. It covers only the last write, though: the 10 s are a choice, and [shards have no counts at all](bugs/copy-of-a-shard-got-blocks.md).
