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

## A clone of whole machines

A clone has the same host names, paths and stamps, in a network of its own. Its only way to the first pool is the store, so it asks there.

A folder notes the machine's boot id, and its own device and inode. While those are the same, its lock proves that its last helper has ended, and a restart asks nothing. Otherwise the helper leaves a question in the store, and makes no other use of it for 20 s.
Every running helper looks for its question every 10 s, and answers. A helper that gets an answer stays outside until `take-over`. One that gets none counts as let in at a new place, so a first helper that was only silent leaves when it is back.
Meanwhile no [other helper](bugs/clone-with-a-new-helper-took-a-run.md) hands over a ledger whose members all wait so, and [none of them drains](bugs/late-boots-drained.md) for want of the store.

| Option | Why not |
|---|---|
| Watch whether the folder's [count](counts-in-the-store.md) still rises | An idle pool's rises only once an hour |
| Ask only if the store's count is higher than the noted one | A clone that starts before the next count would not ask |
| Ask at every start | Every restart of a process would cost 20 s |
| Look for questions more often | Each helper of an idle pool would pay for that, to shorten a wait that follows a boot |

**Cost.** After a boot, a helper whose folder has not drained waits 20 s more for the store. Each helper reads one more key every 10 s. The tests are in `tests/cli/test_clones.py`.

## What has no fix

Let the first pool be silent to the clone and to the store, for as long as the clone waits. Then each of the clone's helpers sees, byte for byte, what it would see after a power loss of the first pool and a restore of etcd, and the store is the same too.
A pool must go on by itself after that, within some time, so the clone does. Only a lease in the store could tell it that the first pool has stopped acknowledging, but a pool must acknowledge while the store is down.

A clone of running machines, with their memory, never starts. Each twin then has the state and the boot id of the other, and sees just what it would see alone until the other writes. Whatever one does up to then, so does the other, and that includes acknowledging blocks.

The default is safe as far as it can be. A clone that reaches a member of the first pool refuses the run. A first pool that reaches the store again leaves within 10 s, and keeps its folders. A step is published only once.
The same holds for `take-over` while the first pool lives and cannot reach the store.

**Tried against the limit,** by a second reader, on paper. A hypervisor often gives a clone a new hardware UUID or generation id, so on such machines "byte for byte" is too strong, and a folder that noted the UUID would look moved. That was not built.
It would not end the case: a container may show none, and a clone may keep its original's. Nor does it help a clone with its memory, which can acknowledge before it looks. To have every boot wait for `take-over` would leave a pool down after each power loss. The limit stands.
