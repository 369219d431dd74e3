# Telling a moved folder from a copy of a pool

## The problem

Copies of a pool's folders have its members' ids and votes. Started on another etcd, they [took the runs](bugs/copy-took-a-paused-run-on-a-cluster.md) of a pool that was silent, and both pools then acknowledged blocks.
The guard was a guess: silence counted as a pause on some hosts, and for 20 s on others, since after a real move the old addresses stay silent for ever.

## The choice

A folder notes where it is: the host's name, its path, and its birth time or inode. A helper that finds it elsewhere does not listen, vote or touch the store. It waits for one of two things.

- **A running helper vouches for it.** Helpers share a random *generation*, which each notes in its folder. It passes only between running helpers that have one etcd, and a moved folder never tells it. So a helper that knows it shows that this is the pool itself. One moved disk needs no operator. A new helper that starts first draws another, so a folder keeps the last 64.
- **`tidepool take-over`** lets in those that wait at that moment, through their own etcd. A local `up` does that itself if the store is inside the pool's folder, since such a copy shares nothing.

A folder that is let in says so in `.pools/moves/`. The helper at its former place reads that within 10 s of reaching the store, and goes outside with its blocks.

The store's id is in the anchor's entry in etcd, which outlasts the anchor. `init` writes the first, and only `take-over` changes it, so [the first helper to start](bugs/helper-with-another-store.md) no longer decides.

## Options

| Option | Why not |
|---|---|
| The generation in etcd or the pool file | Both are copied with the folders. A new helper in the copy would then vouch for them |
| Any helper that has not moved vouches | The same: the copy may have one new helper |
| The same etcd endpoints vouch | They are names, and a local pool's are the same on every machine |
| A moved folder joins as a wiped member | It has the member's id, so three of them would seal a ledger as empty. With a new id, a take-over could not bring its votes back |
| A take-over that is noted in the store lets folders in | One that the first pool's operator ran for a restored store would let an older copy in |
| `/etc/machine-id` in place of the host's name | Images and cloned disks share it, and diskless nodes draw a new one at each boot |
| The inode alone | A restore can get the same number, and a cloned disk always has it |

These were weighed, and not built. `simulate --take-overs` plays a copy and a take-over, and catches two planted bugs.

## What it costs

A pool whose helpers have not drained needs `take-over` once all their host names change, as when containers are made anew without a fixed name. A helper asks the oldest one question at its start and when that changes, and reads one key every 10 s.

## What stays

A member that answers at its recorded address and provably has another etcd still gives the writer a conflict. That is for copied pool files, whose new folders would otherwise just wait. A larger group of proved helpers still takes the anchor back from a newcomer with a copy at the same location.

## What has no fix

A clone of whole machines has the same host names, paths and stamps, in a network of its own. Let the first pool be silent to it. Then each of its helpers sees, byte for byte, what it would see after a power loss of the first pool and a restore of etcd, and the store is the same too.
A pool must go on by itself after that, so the clone does. Only a lease in the store could tell it that the first pool has stopped acknowledging, but a pool must acknowledge while the store is down.
The default is safe as far as it can be: a clone that reaches a member of the first pool refuses the run, and a step is published only once.
The same holds for `take-over` while the first pool lives and cannot reach the store.

## Still open

That proof needs a first pool that is silent to the store too. One that only the clone cannot reach goes on raising its [counts](counts-in-the-store.md), so the store is not the same. Yet the clone takes its runs, and both save blocks.
The clone takes a higher count for a sign of an old disk. It could keep off the store for two counting periods, and stay outside if the count rises meanwhile, which an old disk's never does. A clone that starts before the next count would have to notice later.
The test is `test_a_clone_in_a_network_of_its_own_leaves_a_working_pool_its_run`.
