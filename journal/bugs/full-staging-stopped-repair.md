# Senders took the room that repairs needed

**Found** by an independent test of the repair fixes. After an outage of the store had filled the staging space, two helpers lost 15 s apart destroyed 84 of 777 blocks.

**Cause.** A copy for a repair was refused at the same limit as a rank's new block.

**Fix.** New blocks now stop short of that limit, by this helper's share of what one other holds: a third in a pool of up to six, and an eighth from fifteen helpers on. Repairs and drains may use the rest. Records of a stripe that are only overdue may not.

**Test.** `SendersLeaveRoomForARepair` in `tests/publish/repair_room_test.cpp`.

**Cost.** Sends are busy from 58% to 77% of `--staging-limit`, not from 87.5%.

**What is left.** The reserve is for one loss, or a few in a large pool. After that, or after the loss of a large domain, repair needs new helpers or the store.
Helpers that share a disk all count the same free bytes as their reserve. By the rule, sixteen leave about three sevenths of what one holds, so even one loss can fill the disk. Both were [mended later](too-little-room-to-repair-stripes.md).
