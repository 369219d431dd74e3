# A drain beside a dead member, with the store down

**Problem.** A ledger has the members A, B and C. With the store down and B dead, A's drain did not end. At cbc8131 it did, because etcd judged handovers; that is also how a restored etcd [lost blocks](one-judge.md).

The handover itself needs neither B nor the store. What waited was A's exit with status 0, which allows its folder to be deleted. That folder has one of only two tombstones of the old epoch.

## No protocol has all four of these

1. Sends go on while the store is down and one helper is dead.
2. A's drain ends meanwhile, and an empty folder may later be started under A's id.
3. After a power loss with one emptied disk, whose helper is started under its old id, runs go on with no operator.
4. Nothing acknowledged is lost to one old disk, whatever backup etcd is given.

Let the pool be A, B and C at the moment *t* when B dies, with the store down.

| | First history | Second history |
|---|---|---|
| After *t* | All power fails | D and E join, A drains by 2, and a block is acknowledged by 1. Then all power fails |
| A starts empty | It has the one bad disk | Its folder was deleted, and its id is used again |
| B is as at *t* | It was dead | It was dead |
| C is as at *t* | It had no power | It has the one bad disk, an old one |
| etcd is as at *t* | It had no power | It is restored |
| The store is as at *t* | It was down | It was down |
| D and E | Do not exist | Start later |

All that runs has the same state in both, so it does the same. By 3 it goes on in the first, within some time, and takes other values for that block. D and E start after that time in the second, which breaks 4.
So leaving the tombstone in etcd, or with more successors, cannot be enough. B's expired lease is no help either: it does not say that B's disk is gone.

The model agrees. `DROP=DRAINER_TELLS_FELLOWS` breaks P2 with one bad disk and one restart. A drainer that tells all fellows but one breaks it too, and holds with two restarts or with one bad disk alone.

## What was overlooked

The first conclusion was that every such drainer must wait. But the proof needs A's id to be used again, and by default it never is. A helper without `--id` draws one at random and keeps it in its folder, so an empty folder is another helper.
Nobody then answers for A, the old epoch cannot be sealed, and its members wait for news of the new one. Such pools never had 3: an emptied disk takes a `forget`.

| Option | |
|---|---|
| Never wait | The fork above. It takes many faults, but no more bad disks than a pool promises to bear |
| Never go on with a wiped member and no intact quorum | Gives up 3, which local pools rely on |
| Have each epoch name deputies, which take the tombstone for B and must be heard beside a wiped member | Helps only where they were there at *t*. Each deputy's drain would be a handover. Not modelled |
| Always wait | Safe, and needless for a drawn id |
| **Wait only if the id was given** | Keeps all four as far as each kind of helper had them, but for 2 with a given id |

**Choice.** A drainer with a drawn id leaves once a quorum of the new members has synced the link. An id counts as drawn if this start had no `--id`, and the folder's has the drawn form. A mark in the folder would have left out those of earlier releases.

The second history now needs the operator to declare A lost, or to give its drawn id to another folder. Either is a bad disk, and C's is then a second. `DRAWN` in the model is a set of such helpers; [model.md](../docs/model.md#the-larger-search) has the searches.

**Since then** every folder has [a number that is never used again](members-are-never-reused.md), so no drainer waits, and `DRAWN` and `DRAINER_TELLS_FELLOWS` have left the model.

**Tests.** `tests/faults/test_drain_beside_a_loss.py`, and some seeds of `simulate --blackout` and `--restores`.
