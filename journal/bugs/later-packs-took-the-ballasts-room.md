# Later packs took the ballast's room

In a full store, `test_freed_room_waits_for_a_ledger_that_does_not_answer` stuck in 2 of 48 runs. In the one that was listed, the ballast was gone, 20 KB were free, and packs of many later steps had one timestamp.

A later pack checks that the ballast is whole and then writes. If the next step drops the ballast in between, that pack takes the room. Preparing eight steps at once, with retries every 500 ms exactly, lined them all up.

Of a run's steps that lack room, a helper now tries only the oldest and the oldest awaited one. Trying only the oldest failed 2 of 48 too, with room to spare,
probably since awaited steps kept every writer from a stale one. With both, 31 runs passed, and one more did not start its pool.

With a jittered pause too, 142 passed. But `RepairKeepsSlowDisksBusyAndUsesThemAll` then left 14 of 240 blocks exposed past its limit, for a reason that was not found. So the pause is as before.

The race is narrower, not gone: each helper may still have a few such packs on their way.
