# A drain beside a dead member, with the store down

**Problem.** A ledger has the members A, B and C. With the store down and B dead, A's drain does not end. At cbc8131 it did, because etcd judged handovers; that is also how a restored etcd [lost blocks](one-judge.md).

The handover itself needs neither B nor the store. What waits is A's exit with status 0, which allows its folder to be deleted. That folder has one of only two tombstones of the old epoch.

## Why it must wait

Suppose that A leaves. Later the machines restart, with etcd emptied or restored, and the store is back. A, B and C are up before the new members, which have yet to write their link. A driver then sees the same in two histories:

| | No handover took place | A drained, and the ledger moved |
|---|---|---|
| A knows nothing of the run | It has the one bad disk | Its folder was deleted, as is allowed, and its id is used again |
| B has the old epoch | It restarted | It restarted, and was never told |
| C has the old epoch | It restarted | It has the one bad disk, an old one |
| The store and etcd have no later link | There is none | Neither has it |

In the first the driver must go on, since a pool bears a restart with one empty disk. In the second that decides another successor, and loses what the new members have acknowledged.
Had A waited for B or for the store, that one would have told the histories apart. B's expired lease is no help: it does not say that B's disk is gone.

The model agrees. `DROP=DRAINER_TELLS_FELLOWS` lets a drainer tell no fellow, and breaks P2. It was also narrowed, so that the drainer tells all its fellows but one, with `PROPOSERS=0 DRAINS=1 VACANCIES=0`:

| Faults | Result | States |
|---|---|--:|
| Two restarts | Holds | 376,046 |
| One bad disk | Holds | 213,044 |
| One bad disk and one restart | P2 breaks | 1,340,280 |

## Options

Only the first was put to the model.

| Option | |
|---|---|
| Do not wait for a fellow whose lease has expired | The fork above. It takes many faults, but no more bad disks than a pool promises to bear |
| Leave the tombstone in etcd | The hint is there already, and makes the fork rare. A restore takes both away |
| Have more of the new members carry the link | The driver does not know of them, so it cannot wait for them |
| Never go on with a wiped member and no intact quorum | Safe, but every restart of a pool with one empty disk would then stop its runs until `forget` |
| **Wait, and say for what** | Costs one idle process for the rest of the outage, and holds up no block |

The drainer's log used to say only that it had ledgers to hand over. It now names the three ways out: the store, the silent helper, or `tidepool forget`, which needs no store.
After `forget`, B and a wiped A are two bad disks, so no driver takes their word. `tests/faults/test_drain_beside_a_loss.py` has the wait and that way out.
