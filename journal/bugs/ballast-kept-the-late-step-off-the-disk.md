# The ballast kept a late step off the helpers' disk

**Found** as a test that failed in 4 of 13 runs. The store and three helpers shared 20 MiB, later steps had filled it, and the late step's first block stayed BUSY.

**Cause.** The [ballast](../ballast-for-a-full-store.md) had 6 MiB for that step, but only a pack that found no space deleted it. The block must first get into two helpers' journals, and 168 KiB were free.
It used to pass when the last piece of ballast that fitted left room for two copies. Each helper's second reserve for votes took 256 KiB of that. With a neighbour that takes what is left, 7 of 8 runs failed.

**Fix.** If a piece in the [next steps' lane](../next-step-gets-in.md) cannot be written to a disk that is short of room, the helper deletes the ballast on each shard that is as full. The sender's next attempt gets in.
A shard that tells more room, or none, is on another disk, and keeps its ballast: the helper's later packs need that to leave.

**Test.** `test_a_late_step_gets_in_though_later_ones_have_filled_the_disk_of_the_store_and_the_helpers`.
