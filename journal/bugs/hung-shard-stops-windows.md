# A hung shard stopped windows

**Found** by a tester. Every call on one of four folder shards hung. Steps were published as usual, but no run got another window, not even one that began afterwards.

**Cause.** `put_window_file` picks a shard by a hash, and passes on to the next only after an error. A bucket's calls time out, but a folder's never do, so each window that drew the shard kept a thread for good. The look at the store's free room, and every other loop over the shards, had the same fault.

**Fix.** A helper opens a folder shard's marker on a thread of its own before it calls, unless that has answered in the last 0.1 s. If the answer takes 5 s, the call fails as in an outage, and so do all further ones until it comes. One thread hangs for each such shard.
Hedging upkeep's writes through `ShardCalls` was the first plan. It would have mended one caller, and that one blocks where `ShardCalls` is asynchronous.

**Limits.** A call that begins within 0.1 s of the hang still waits for the mount. Readers and commands have no such watch, since a reader may fork.

**Tests.** `test_a_new_run_gets_its_windows_beside_a_silent_shard` and `Sharded.CallsOnAMountThatHangsFailUntilItAnswersAgain`.
