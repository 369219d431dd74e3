# A clone with a new helper took a working pool's run

**Found** by an independent test. A clone of three machines was started with a fourth helper. It acknowledged a block of a run of the first pool within seconds, and the first pool acknowledged and published other bytes for that block.

**Cause.** The clones [waited for their twins' answers](../generation.md#a-clone-of-whole-machines), and meanwhile kept off the store, but joined and answered seals. The new helper had no twin to wait for. It had the store, and so handed their ledger over.

**Fix.** A member says in its answer to a seal whether it may be a clone. If all that answer may be, the driver waits. One that has not booted, or whose question has had no answer, is enough.

**Test.** `test_a_clone_in_a_network_of_its_own_leaves_a_working_pool_its_run`, with a new helper.

| Option | Why not |
|---|---|
| A helper stays outside the pool while it waits | One that starts while the store is down cannot ask, and must join |
| It refuses seals | A ledger with one intact member could no longer go on while the store is down |
