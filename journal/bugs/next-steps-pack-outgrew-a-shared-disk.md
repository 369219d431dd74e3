# A next step's pack outgrew the room on a shared disk

**Found** as a rare failure of `test_a_late_step_gets_in_though_later_ones_have_filled_the_disk_of_the_store_and_the_helpers[taken]`: 6 of 360 runs, 24 at a time on a busy machine. The run never moved again.

The logs are full of failed writes of ballast, which suggested that the ballast grows back faster than the late step can take its room. That was wrong. A listing of the disk at each failure showed what had the room.
The ballast had given up 4 or 6 MiB, and the late step's own blocks had taken it, two copies of 516 KiB each.

| Runs | What was left | What waited |
|---|---|---|
| 4 | 744 KiB | A pack of two blocks. A segment with a record that was stored already had another 516 KiB |
| 1 | 1,888 KiB | A pack of all four blocks |
| 1 | 292 KiB | A pack of one block. Two segments with stored records had 1,032 KiB |

**Causes.** On such a disk, a block frees its room only by being stored, and needs room for that.

1. A pack that found no space was tried again at the same size, though a part of it fitted and would have freed twice what it took.
2. A journal kept its last segment open until its next write, even if that segment was oversized and could be of no further use. In a full disk no next write comes.
3. The [lane](../next-step-gets-in.md) counted only the pieces that it had let in itself. A helper that had taken blocks of the step while there was room took one more, and that could be the room for their pack.
   With the first two fixed, this did not show in 300 runs, but counting copies showed that it could, and a test then did.

**Fixes.**

1. While the helper's disk is short of room, a step whose pack finds no space gets packs of half as many records, one at a time. Each that is written doubles the number again.
2. An oversized segment is closed as soon as it is written.
3. While the disk is short, the lane takes nothing of a step of which the helper has any bytes.

With all three, 0 of 300 runs failed, again 24 at a time.

**Tests.** `test_a_next_step_leaves_the_helpers_though_their_shared_disk_has_room_only` and `AnEntryLargerThanASegmentFreesItsRoomThoughNoneFollows`.

**Where it ends.** A disk with no room for one record's pack stays stuck until somebody frees some. Small records free their room only a segment at a time, which is at most a 256th of the disk, or 256 KiB.
