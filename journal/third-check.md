# A check of whole steps, two failures, quotas and ADIOS2

The [earlier](final-check.md) [checks](second-check.md) came before these. This one's writers, reader and checker share no code with the product or its tests.

## Method

Each helper, etcd member, MinIO and compute machine has a network namespace, on six cores of one machine. Ten or eleven runs record every call and answer, and a reader records each listing and step.

| Load | What it sends |
|---|---|
| Declared blocks | Every kind of bound, `fast` and `best`, stragglers, rivals, resends, and other bytes after BUSY |
| Whole steps | Refined levels, nodal boxes, rows, steps of several parts, abandoned attempts, resends and windows |
| ADIOS2 | Two MPI ranks, which a reader follows through the engine |
| A user with a quota | More than the quota, which is raised about every 9 s |

| Promise | A breach is |
|---|---|
| P1, P5 | An acknowledged version that is not the published one; two saved versions; a step or window that never appears; a drain that does not end |
| P2 | A cell outside its bound; an analysis of other values; a step that changes, or appears before it is sent; an abandoned attempt in a result |
| P3 | A listing with a gap, or one that shrinks |
| P4 | An answer after 2 s; refused bytes in a result; BUSY after a commit; IN_DOUBT within the faults that the pool bears |
| P6 | A block that waits over 2 s within those faults |
| Quotas | Over 14 blocks taken 3 s after the quota was reached; a refusal under 60% of it, or of another user; a `usage` that is not the files' length |

A seed has eight drills, three of them on S3, and all with resizes. Four keep to what the pool bears: one or two helpers or domains are killed, paused, cut off or slowed, or lose their disks or return with old or torn ones.
The other four overlap those with faults of etcd, the store, uplinks and ranks. Helpers' disks are in memory in all but one, and no unsynced write is dropped.

The checker rejected each of 21 forgeries, among them one wrong cell, a published attempt that was abandoned, and an ignored quota.
Its only alarm on a true record was its own fault: two versions of NumPy differ in the last bit of a sine.

## Results

| Commit | Drills | Answers | Steps compared | IN_DOUBT | Breaches |
|---|---|--:|--:|---|--:|
| 81d3f0b | 8, of 55 s | 118,114 | 12,486 | 55, all with overlapping faults | 0 |
| 81d3f0b | 8, of 80 s: pairs of faults with `--failures 2`, without ADIOS2 or quotas | 164,091 | 21,027 | 0 | 0 |
| d9e22c5 | 11 of 16 planned, of 25 s, four at once on six cores of a busy machine | 86,914 | 9,548 | 110, all with overlapping faults | 12, all of time: a block waited 2.82 s, a step 12.6 s, and ten writers on S3 over 70 s |
| 0b5a30b | 15 of 16, of 55 s, on a busy machine. The other ran out of time | 238,857 | 25,388 | 304 | 4: a quota let in 107 blocks too many, one refused a block after it was raised, and two steps were late after the whole pool was killed |

The second row looked for the [unexplained IN_DOUBT](../docs/bugs.md#late-answers-and-the-rest) with two failures, and did not meet it. Its slowest answer took 1.15 s, as two helpers were killed at once.
