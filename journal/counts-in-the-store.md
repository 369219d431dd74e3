# Telling an old copy of the store, and a lost marker

## The problem

A store's id tells it from another store, but not from an old copy of itself. A killed pool that was started on such a copy [gave it the only copies of its blocks](bugs/folder-served-another-store.md).
And the id is in the store's oldest file, which [a lifecycle rule takes first](bugs/expired-marker-stopped-the-pool.md).

## The choice

Each helper keeps a count in `.pools/counters/`, and notes it in its folder once the store has it. The count rises at each start, at most every 10 s while the helper writes, and every hour otherwise.
A thread of its own does that, so no pack waits. A store with a lower count is an older copy, and counts as down.

A restored store and a real one that is only away look the same, so the operator decides. `tidepool take-over` leaves a file with a random name, and a helper accepts a lower count if the store has such a file that it has never seen.

Each count also has the store's id and the pool's. It is always a young file, so it outlasts the marker, and shows what that held.
Earlier releases left no counts, so there the operator names a helper's folder, which has noted the id. Nothing then proves that the store is the right one, so no command does that by itself.

## Options

| Option | Why not |
|---|---|
| Numbered take-overs | A take-over of an old copy can get a number that the helper has seen in the real store |
| One file for each helper, which is replaced | A request that lands late would lower the count, and stop the pool |
| Removing a count when its helper drains | A folder that comes back from an old disk would take the store for a copy. So one small file stays for each folder that has ever served |
| Reading the count after each write | One more request for each pack. The count is read every 10 s instead |
| Helpers rewrite the marker, so that it never expires | One write just after a volume has left would mark the empty mount point as the store |
| A new id after the marker is lost | Every folder and every running helper names the old one |

## What is left

- A copy that lacks only the last 10 s of a killed pool's writes passes. So does any old copy for up to 10 s, if it takes the store's place under running helpers.
- A folder of an earlier release has no count until its helper has first reached the store.
- The pool has no generation yet, so [a copy of its folders](bugs/copy-took-a-paused-run-on-a-cluster.md) on other machines is not told from the pool.
