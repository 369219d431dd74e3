# Records that only queued were repaired, and lengthened the burst

**Found** by `simulate --long-queue`: at seed 10 a slow link added 2.04 s. It was first taken for [the long queue's tail](long-queue-tail.md), and listed as expected.
But the whole sweep's simulated time had grown by 8%, and the seed's trace had 642 repairs, most of them among healthy helpers, from 3 s into the burst.

**Cause.** [Repair without the store](../repair-never-waits-for-the-store.md) copied every record whose sender had not named its partner within 3 s. In a long queue that is many, since the second copy still waits.
Repairs go first, so each took a turn from the queue that had caused it.

| A stray is copied | Simulated time of 120 seeds | Most that a fault added |
|---|--:|--:|
| Only while the store fails (cbc8131) | 1,944 s | 1.48 s |
| After 3 s | 2,098 s | 2.04 s |
| After 8.5 s, when the store has had its turn | 1,953 s | 1.44 s |
| **After 3 s, or 8.5 s while blocks stream in and the store works** | 1,961 s | 1.65 s |

The third leaves a saved block whose sender has died unprotected for longer on an idle pool, where the copy costs nobody anything. `AStrayThatMayOnlyBeQueuedAddsNoCopyToABurst` holds the fourth.
