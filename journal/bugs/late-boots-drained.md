# Helpers that booted late after a power loss all drained

**Found** by an independent test. Of five machines, three booted 10 s after the others. Those three drained to the first two, restarted, and stayed outside for another 20 s.

**Cause.** They had joined while nobody had the store. Once the first two had it, their own [wait for a twin](../generation.md#a-clone-of-whole-machines) counted as a store that fails for them alone.

**Fix.** That wait ends by itself, so a helper does not drain during it, nor for 4 s afterwards.

**Test.** `test_helpers_that_boot_late_after_a_power_loss_do_not_drain`.
