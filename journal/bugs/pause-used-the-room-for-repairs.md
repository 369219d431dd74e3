# A pause used up the room that a later repair needed

**Found** by a tester of [the reserve for repairs](too-little-room-to-repair-stripes.md). With the store down and staging full, one helper was paused and came back. The loss of another was then never repaired.

**Cause.** A pause cannot be told from a loss, so it is repaired. Those copies stayed until the store was back.

**Fix.** A helper that is short of room undoes its repairs (`Spares`). It needs a fresh word from each earlier holder, in the same incarnation, that it has the record or a whole stripe for it.
A rebuilt record goes back to its stripe, and both its new copies go.

Two helpers must not each release the copy that the other took for proof. So a copy is never released once it has been vouched for, offered twice, adopted by a stripe or read back after a restart.
Whoever drops one tells its partners, which repair again if they then lack a copy.

| Option | Outcome |
|---|---|
| Keep the reserve for helpers that are known to be lost | Wrong: a machine that has lost power is only silent too |
| A reserve that any number of pauses fit into | Three copies of everything, so 61% of the space with stripes of six |
| The helper that returns drops its own copies | Frees 1 byte where the repair of a stripe took 2.6, and on the wrong helper, since only a parity's holder can rebuild |
| Drop the new copies | Chosen. It restores the state for which the reserve was worked out |

At first only a helper that was itself full undid its repairs. One that was a record short of that left its spares on the others, so now half full is enough.

**Tests.** `FullStaging.PausesLeaveTheRoomToRepairALoss` loses blocks without the fix. `ShortOfRoom` has the cases in which a copy must stay.

**Cost.** A helper that keeps pausing has its records copied each time, while room is short. The room is back about 4 s after the pause.

**Left.** These copies stay until the store is back: those for a helper that has restarted, whose partners are forgotten, and with `--failures 2` those of stripes, whose other parity has been told that it is not needed.
