# A pool that is short of CPU collapses

**Found** in the project's own [runs at scale](../costs-that-grew-with-scale.md). About 500 helpers on five cores lost their leases, and had
not recovered after nine minutes. Nobody knew whether such a pool recovers when it gets its CPU back.

**Tried.** 400 helpers under a load of 64 ranks were moved to one core for 50 s, beside 40 spinning processes of the highest priority. 363 were
silent by then. With four cores again, all were active within 6 s and used as little CPU as before. All 768 blocks were saved, with no
IN_DOUBT, and the slowest answer took 1.7 s.

**Fixed in part.** While it was starved the pool saved next to nothing, because [waiting senders kept sending](../overload-of-a-pool.md). It now gets on, at about half of its peak. The 500 helpers were not tried again.

**Test.** `test_a_pool_that_was_starved_of_cpu_recovers` checks the recovery with 24 helpers.
