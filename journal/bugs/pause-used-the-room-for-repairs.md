# A pause used up the room that a later repair needed

**Found** by a tester of [the reserve for repairs](too-little-room-to-repair-stripes.md). With the store down and staging full, one helper was paused and came back. The loss of another was then never repaired.

**Cause.** A pause cannot be told from a loss, so it is repaired. Those copies stayed until the store was back.

**Fix.** Copies beyond f + 1 always go, by [the rule for keepers](../a-drain-takes-the-quickest-way-out.md#the-rule). When room is short, a stripe also takes back a record that was rebuilt, and the record's holder releases the other copies (`Spares`).
It needs a fresh word from the parity's holder that the stripe lacks nothing. A helper that has restarted counts once it has read its disk.

Two helpers must not each release the copy that the other took for proof. At first a copy was never released once anyone had counted on it, or it had been read back. That left about 50 copies after each restart in a pool of nine, and three restarts cost blocks.
Now a copy stays only if it has been counted on since the parity's holder was asked.

| Option | Outcome |
|---|---|
| Keep the reserve for helpers that are known to be lost | Wrong: a machine that has lost power is only silent too |
| A reserve that any number of pauses fit into | Three copies of everything, so 61% of the space with stripes of six |
| The helper that returns drops its own copies | Frees 1 byte where the repair of a stripe took 2.6, and on the wrong helper, since only a parity's holder can rebuild |
| Drop the new copies | Chosen. It restores the state for which the reserve was worked out |

At first only a helper that was itself full undid its repairs. One that was a record short of that left its spares on the others, so now half full is enough.

**Tests.** `FullStaging.PausesLeaveTheRoomToRepairALoss` and `RestartsLeaveTheRoomToRepairALoss` lose blocks without the fix. `ShortOfRoom` has the cases in which a copy must stay.

**Cost.** A helper that keeps pausing has its records copied each time, while room is short. The room is back about 4 s after the pause.

**Two failures.** The repair of a stripe stayed, since both parities heard that its records had copies, and were dropped. A parity is now kept while a holder of such a record has it. Both take the record back, and its holder releases the copies on the word of both.
A parity takes nothing back while its fellow is away, or it would later rebuild what has three copies. A restart used to forget the fellow. The records' holders now name it, by the stripe's hash.

**Restarts, again.** A helper that restarted with a spare on its disk no longer knew it for one, and kept it: a pool of four ended with up to 64 records on a helper in place of 27. The test had passed by its draw. Such a copy now goes unless a stripe has asked after it.

`FullStaging.PausesAndRestartsLeaveTheRoomToRepairTwoLosses` is the test.
