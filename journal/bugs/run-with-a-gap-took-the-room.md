# A run with a gap took a full store's room, and could not be deleted

**Found** by an independent test of the operator's tools, with a dead or late rank in a run whose other ranks went on.

## The room went to steps that could not be published

Whatever `rm` freed went to the steps behind the gap. Another run had complete steps waiting, and nothing left to delete. A freed [reserve](later-steps-left-no-room-for-a-straggler.md) was taken in the same way.

**Cause.** A pack was put off only for an earlier step of its own run.

**Fix.** After a failed write, a holder also puts off a pack behind a gap that has had no block for a second, while it holds records of another run whose oldest step is complete. That ends by itself when those records have left.

**Test.** `test_freed_room_goes_to_a_run_that_can_publish_and_not_to_one_with_a_gap` fails without the fix.

**Rejected.** Putting such packs off for a fixed time after each failure. The first try after that time can meet the freed room, and what it takes is never given back.

**Where it ends.** A holder that has no record of the other run does not yield. And once no other run waits, the run with the gap may fill the store, since there are no quotas. Its late block must then come, or the run must go.

## It could be neither closed nor deleted

`close` marks a run in the store only when all its blocks are there, for which there was no room. `rm --all` needed that mark.

**Fix.** Given a pool, `rm --all` asks it whether the run is closed to ranks. If so, it deletes the published steps, and the others' files as the holders write them. The pool then finishes closing, and `rm` ends as usual.
The pool is asked because a store that takes no write cannot be told.

**Test.** `test_a_run_with_a_gap_that_fills_the_store_is_deleted_once_it_is_closed` fails without the fix.

**What failed.** At first it marked every step to come as deleted, so that none could be listed without its files. An independent test interrupted `rm` and restored etcd. The run then took blocks again, and none could be read (`Removal.WhatIsStoredSoFarGoesAndLaterStepsAreRead`).
Now a step that is published just as its files go reads as damaged until `rm`'s next pass.

**Cost.** The backlog is written once before it is deleted. An order to holders to drop it would spare that, but would be one more way to lose blocks.

## Still open

An independent test of full stores found these after the two fixes. The expected failures are in `tests/faults/test_stuck_stores.py`.

**An idle run cannot be closed if the store takes no small write.** For a parked ledger, `OperatorDesk::close` must write a claim before it sets `closed` in etcd. So `close` fails with "No space left", and `rm --all` says that the run is open. With 200 KB free, both work. Closing it in etcd alone would let `rm` delete a run that another pool may resume.

**An idle run with a gap still takes the freed room.** Parking makes its packs awaited, so `WriteBack::see_to` never puts them off. The dead run grew from 16 to 35 MiB of 40, and a sound run stopped with nothing left to delete. A live run did the same in a pool of 12, where some holders have no record of the sound one.
Putting awaited packs off too was considered and not built. The other run may wait for a dead helper, and the idle one would then never be marked as free, even in a store with room.

**With a helper down, `rm --all` does not end while `close` waits.** It frees the store, but gives up after 60 s each time, until the helper is forgotten. The likely cause is that `flush_unpublished` looks for the packs that `rm` deleted, and then waits for the unheard helper.
