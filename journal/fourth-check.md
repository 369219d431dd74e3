# A check that can be repeated: ill shards, bursts, backup and restore

The programs of the [earlier checks](third-check.md) were not kept, so each had to be written anew. This one is `tools/promise_check`, and [one command](../docs/development.md#checking-the-promises) repeats it.
Its writers, reader and checker share no code with the product or its tests.

## Method

Each helper, etcd, MinIO and compute machine has a network namespace. Disks and stores are in memory. Ranks record every call and answer, and a reader every listing and step. At the end every cell and statistic is compared with what was sent.

| Run | What it sends |
|---|---|
| `small`, `striped` | Declared blocks of 0.5 to 400 KiB, with every kind of bound |
| `whole`, `parts`, `kept` | Whole steps: with rows, of several parts, and under `keep_if` |
| `burst` | 25 blocks of 8 MiB at once, through a narrow link |

Ranks straggle, change their bytes after BUSY, abandon attempts, and send old blocks again with the same and other bytes.

| Drill | Store | Faults, beside resizes and a shard that is full, slow, silent or away |
|---|---|---|
| `folder` | A folder | One helper is killed, powered off, paused, cut off or slow, or its disk is emptied, torn or gone. Or an uplink is killed or paused. etcd is killed, paused or cut off |
| `mixed-shards` | Two folders and two MinIOs | The same |
| `minio-shards-two-failures` | Three MinIOs | The same, with `--failures 2` and two helpers at once |
| `narrow-helpers` | Two folders | A helper is lost in a burst that fills the helpers' links |
| `minio-overlapping` | One MinIO | All of the first row at once, and four or all helpers, ranks, and the loss of etcd's data or its return to a backup |
| `folder-shards-two-failures-overlapping` | Three folders | The same, with `--failures 2` |

The first and last drills copy the store under load. Afterwards they delete and restore one run, put the copy in the store's place under the running helpers, and write a new run.

The helpers' counters showed stripes, rebuilds, hedged packs, packs sent ahead and repair from the sender. Shrinking took up to a tenth off a burst.
Each whole check forges its first record in 18 ways, such as one cell at 1.5 times its bound, and every forgery was rejected. So was a record in whose file one SAVED had been edited to BUSY.

## Results

Three or four drills shared four cores with other people's work. In the last two checks those cores were 0 to 3% idle, so their times say little about the product.

| Commit | Drills | Answers | Steps compared | Faults | Of those, lost disks | Resizes | Lost, wrong or stuck |
|---|---|--:|--:|--:|--:|--:|--:|
| Shortly before the next | 12, of 20 to 90 s | 41,335 | 3,847 | 444 | 20 | 156 | 0 |
| eacef813 | 7, of 90 s | 36,642 | 3,298 | 375 | 15 | 123 | 0 |
| 24a2a561 | 6, of 75 s | 25,500 | 2,330 | 252 | 11 | 85 | 0 |

115 sends ended IN_DOUBT. Each was in a drill with more faults than the pool bears, or was a resend of an old block while the store was ill, which the manual allows. Three backlogs stood still for 13 to 16 s.

**Late BUSY.** Twice, three or four sends of one rank got BUSY after 2.3 to 3.0 s. Both ranks had `encode="auto"` and were in a burst, on a very busy machine.
The guess is that the thread which shrinks blocks, at idle priority, lost its core while it held a lock. 5,000 sends beside spinning processes did not show it again, so that is unproved.

**Stalls.** In one drill with `--failures 2` on MinIO, 30 blocks waited 2 to 4.6 s. The first came as two helpers were killed, three drained and a shard was down. Those faults alone, under a light load, stalled no send for over 0.16 s in 23 trials, of which 11 were on MinIO. In the last check, three blocks of that drill waited 2.1 s.

**Backlogs on MinIO.** After the store's faults, the waiting steps took up to 49 s to be published, against 3 s in folders. That is like the [earlier lead](bugs/leads-of-a-check-under-load.md).
Part of the cause is the number of requests. A run of 150 steps of 12 tiny blocks on six helpers made 46 for each step, of which 9 were listings. With MinIO down while they were sent, it made 62 and 15.
MinIO then needed 37 ms of CPU for each step, and published that backlog in 3 s. Whether a starved MinIO explains all of the 49 s was not shown.

At first the checker allowed each step 10 s from the end of the last fault. The manual promises no time for a backlog, so now a backlog must only move every 10 s, and its length is printed.

**The wrong link.** With only the helpers' links capped, and queues of 30 ms, 448 of 3,761 BUSY answers that named a link named the ranks'. With only the ranks' link capped, one drill of three named the helpers' links 167 times, also while no helper was slowed.
[The rule](typed-causes.md) needs 25 ms of queue among helpers, so a short queue or a busy machine tips it. The checker does not judge causes.

## Not covered

Unsynced writes are never dropped, etcd has one member, and a folder shard is unmounted but never slow or hung. There are no quotas, windows, derived fields, changes of shards, rolling upgrades, clones, or restores on S3.
