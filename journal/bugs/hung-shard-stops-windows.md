# A hung shard stops windows

**Found** by a tester, and open. Every call on one of four folder shards hung. Steps were published as usual, but no run got another window, not even one that began afterwards. In one of two tries `status` called the pool healthy.

**Likely cause.** `put_window_file` picks a shard by a hash, and passes on to the next only after an error. Derived fields are written by the same call, and were not tried.

**What would fix it.** Upkeep would write as an assembler does, through `ShardCalls`, which hedges and leaves a late shard out.

**Test.** `test_a_new_run_gets_its_windows_beside_a_silent_shard`, which is expected to fail.
