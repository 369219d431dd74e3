# Later packs took the ballast's room

In a full store, `test_freed_room_waits_for_a_ledger_that_does_not_answer` stuck in 2 of 48 runs. In the one that was listed, the ballast was gone, 20 KB were free, and packs of many later steps had one timestamp.

A later pack checks that the ballast is whole and then writes. If the next step drops the ballast in between, that pack takes the room. Preparing eight steps at once, with retries every 500 ms exactly, lined them all up.

Of a run's steps that lack room, a helper now tries only the oldest and the oldest awaited one. Trying only the oldest failed 2 of 48 too, with room to spare,
probably since awaited steps kept every writer from a stale one. With both, 31 runs passed, and one more did not start its pool.

With a jittered pause too, 142 passed. But `RepairKeepsSlowDisksBusyAndUsesThemAll` then left 14 of 240 blocks exposed past its limit, for [a reason that was found later](repair-piled-onto-one-disk.md). So the pause is as before.

That left the race narrower, but each retry in a full store could still meet it.

**Fix.** A helper that has lacked room first writes a trial file of the pack's size, and then lists the ballast. If the file fitted only because the ballast was dropped, the listing shows that, and the pack waits.
So in a full store no later pack is on its way. What remains is the packs that are under way at the moment when it first fills.

**Test.** `Ballast.ItsOwnRoomIsNotTakenForRoomBesideIt`.

**Cost.** While a helper has steps that lack room, each later pack's bytes are written once more on every shard.
