# A second holder took a full store for one that is down

**Found** by `test_room_is_kept_on_a_small_disk_that_the_store_shares`, which failed in 2 of 25 runs on busy cores: a user with little got BUSY beside one who had taken all her room.

**Cause.** In the run whose logs were read, her last pack found no space, and the assembler turned to the second holder. That one failed too, and left the record to its packer again. It thus forgot that the store was full, but kept the error until its next write.
An error without a full store means an outage, which `status` shows, and which shuts [the lane for next steps](../next-step-gets-in.md).

**Fix.** The error goes with the last step that lacked room.

**Test.** `Holding.ASecondHolderThatFindsTheStoreFullDoesNotTakeItForDown`.

**Cost.** None.
