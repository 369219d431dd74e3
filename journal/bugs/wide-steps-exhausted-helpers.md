# Steps with thousands of fields exhausted helpers

**Found** by the testers of stress, and of users and quotas. A step of 67 MB in 4,096 fields of 64 components took each member of its ledger past 2 GiB. So did a backlog of 25 narrower steps.

**Cause.** All fields' statistics were decoded at once, and held several times over. A step that was prepared ahead counted 256 KiB for each writer, whatever it held.

**Fix.** A step is summed and drafted a range of field names at a time. A range ends where it would pass 96 MiB, so most steps have one. Statistics are encoded as soon as their field is drafted.
A pack's sum of over 4 MiB is neither written nor read, since tables can be summed by range. A step's need is worked out from its packs' indexes. One that does not fit the room for steps ahead
waits until it is its run's oldest, and those of all runs share a budget.

**What is left.** One field's boxes are arranged together, at some 400 bytes each, and a step's encoded index is written as one file. Millions of boxes in a field, or an index of a gigabyte, still pass 1 GiB.
Reserving the lists of boxes in advance took a helper's peak for 500,000 boxes only from 255 to 243 MB, and was not kept. The limit of 2^24 arrays leaves 64 bytes for each, less than one box takes, so a fix must check the tiling in pieces.
An assembler that foresees over 640 MiB first leaves a note in the step's folder, and takes it back if it lives. With two notes there, the step is set aside for five minutes, and for four times as long after each further one.
A kill for memory looks like any other, so counting all deaths would hold up sound steps, and setting a step aside for good could lose one to two ordinary faults.

**Tests.** `tests/faults/test_helpers_memory.py` and `tests/publish/trial_test.cpp`.

**Cost.** A wide step's tables are read once for each range, and a helper drafts one such step at a time. No format changes.
