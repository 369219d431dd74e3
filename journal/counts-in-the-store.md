# Telling an old copy of the store, and a lost marker

## The problem

A store's id tells it from another store, but not from an old copy of itself. A killed pool that was started on such a copy [gave it the only copies of its blocks](bugs/folder-served-another-store.md).
And the id is in the store's oldest file, which [a lifecycle rule takes first](bugs/expired-marker-stopped-the-pool.md).

## The choice

Each helper keeps a count in `.pools/counters/`, and notes it in its folder once the store has it. The count rises at each start, every 10 s while its pool has a run in use, and every hour otherwise.
A thread of its own does that, so no pack waits. A store with a lower count is an older copy, and counts as down.

In a folder store the helper also notes the birth time or inode of the count's file, so that any copy made by a program shows, however fresh. It looks at that file before and after each write, with one `statx`. In a bucket it reads the file after each pack, manifest and snapshot, which count only then.
On shards these counts are in the catalog, and a file of a step does not wait for it. [Shards have counts of their own](bugs/copy-of-a-shard-got-blocks.md#counts-on-shards).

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

## A store that goes back between two counts

A bucket has no stamps, and a snapshot of a whole file system keeps them. If such a store goes back to a moment after a helper's last count, that helper takes it for its own.

A run's own files tell more than the counts do. The assembler lists a step's packs before it names them, and has those that are missing written again. It now also reads the mark of the step before, while it drafts the manifest.
If the store has no trace of that step, the run stops there with its blocks, and `status` says why. Only that run stops, because its owner may have removed those files.
A step that is prepared while the one before is still on its way makes no such read, so a backlog costs nothing. The test is `test_a_run_does_not_go_on_in_a_bucket_that_has_gone_back_by_its_last_step`.

| Option | Why not |
|---|---|
| The assembler raises its count before it lets a step's blocks go | Four more requests and a sync for each step. Only the assembler would refuse the store, and the next member would publish there 250 ms later |
| Every member does | One that was cut off meanwhile has no such count, and may be the next assembler |
| A missing step makes the whole store count as down | A user could stop the pool by deleting two files |

## What has no fix

Let the real store R be replaced by a snapshot S of it. Two things can be lost.

1. **What is written to S,** if R comes back and S is thrown away. Take an S that is made at the instant of the change. It has every file, stamp and count of R, so each request gets the answer that R would have given. A pool must use R, so it uses S.
   This needs no going back at all, so no shorter period and no further check removes it.
2. **What R has and S lacks,** if R is thrown away. The store had confirmed those writes, and the helpers have let their blocks go, as they must with finite room. A check could only report that, and not undo it.

Nor can the pool always report it at once. Let W be the last write, and let S lack only W. W may be an operator's command or another pool's, or its helper may have died before it told anyone. Then every running helper has seen exactly what it would have seen without W.
So a check can only choose how old S may be before the pool stops using it. For the whole pool that is 10 s, and for a run, one published step.
A pool with no run in use counts only once an hour, so there it is an hour, and a pool that has drained has no count at all. Such an S lacks no block of that pool, but may lack what an operator or another pool has written.

The default is safe. Within 10 s the helpers have counted in S, so they refuse R when it is back, until `take-over`. The pool deletes nothing in R. A step that is missing reads as damage, and a run whose folder lacks its last published step publishes no further one and takes no new job.
The exceptions are a step that was already drafted when the store changed, and a shard that goes back by itself: the run then goes on, and the missing files read as damage.

**Tried against the limit,** by a second reader, on paper. A bucket's version ids and ETags, and a file system's id, are in the snapshot too. A count in etcd for each write is unknown to S only if a write came between, and would stop publishing with etcd.
To keep blocks for a further 10 s moves the age that passes, and saves no write of an operator. The limit stands. The 10 s and the hour are choices, as said above, and no part of the proof.
