# A holder of parity passed a small staging limit

**Found** by an independent test of disks and repair: 39 MiB under a limit of 32, with a full store.

**Cause.** The rebuilder looked at the limit once, and then took over 24 MiB of records.

**Fix.** A round takes no more than the room that is left, and one stripe.

**Test.** `AParityHolderKeepsToItsStagingLimit` in `tests/publish/repair_room_test.cpp`.

**Cost.** None.
