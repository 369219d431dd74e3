# A hung disk or store kept a drainer

**Found** by an independent test of disks and repair, for the disk: the helper still waited 45 s after its records were published. The project's own drills had shown drains of 41 to 62 s while the store hung.

**Cause.** A drainer waited for every pack that it had begun, also one that was only being read back. After the drain, the process joined the threads that hung.

**Fix.** It waits only for a write that has reached the store, and for 10 s. It also hears that a stripe's holders are stuck when their writes hang, not only when they fail. A drained process ends without its hung threads.

**Test.** `tests/faults/test_hung_drains.py`, and `AStuckDiskDoesNotKeepADrainerWhoseRecordsAreStored` in `tests/publish/repair_in_drains_test.cpp`.

**Cost.** A write that is given up may leave a file in a published step's folder, as a crash may. The assembler's later sweep removes it, and the simulation's check of leftover files excuses it as it does a crash.
