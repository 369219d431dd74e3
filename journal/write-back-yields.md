# Write-back yields to intake

In a burst a helper's link carries two copies in and one out to the store. Ranks wait only for the first two.

## When to write

| Option | Outcome |
|---|---|
| Write whenever a pack is full | The least lag, but packs share the link and the disk with the burst |
| Give packs a share of the link | Not built. It needs the link's rate, and a store's client that can be paced |
| **Hold packs that nobody waits for while blocks stream in** | Chosen. It ends at half the staging space, after 30 s, or when a step is complete |

One step of 1,400 incompressible blocks of 1.2 MB went to three helpers on one 32-core machine with a load average of 40 to 60. Cells have the range of three alternating runs.
No link limits such a pool, so this shows what yielding costs, and little of what it gains.

| Store | Write-back | Stall, s | Lag, s | Helpers' CPU, s | Largest helper, MB |
|---|---|---|---|---|---|
| MinIO, on the same disk | At once | 3.7 to 5.1 | 0.2 to 0.3 | 4.9 to 7.0 | 206 |
| | Yields | 2.4 to 4.2 | 3.0 to 3.9 | 7.0 to 8.9 | 192 |
| | **Yields, and reads back with `O_DIRECT`** | 2.7 to 4.6 | 2.7 to 3.5 | 7.0 to 7.8 | 201 |
| A folder in memory | At once | 2.0 to 2.3 | under 0.1 | 5.5 to 6.9 | 154 |
| | Yields | 2.2 to 2.9 | 1.3 to 1.9 | 6.0 to 9.3 | 186 |
| | **Yields, and reads back with `O_DIRECT`** | 2.2 to 2.3 | 1.5 to 1.6 | 5.9 to 7.3 | 171 |

Direct reads seem to save a tenth of the CPU, which is within the spread. They also keep a burst out of the page cache.

Nearly all of a yielded burst is read back from the journal. With two packs in flight the lag to MinIO was 3.5 to 4.0 s, and with four 2.7 to 3.4 s, for about 40 MB more memory.
To the folder in memory it made no difference.

## Slow syncs

The journal wrote 8 MiB, synced it, and only then wrote more. A new segment cost a sync of the folder too. With syncs of 120 ms that capped a helper at 70 MB/s.

| Option | Outcome |
|---|---|
| Larger groups | Not built. Write and sync would still take turns, and a group's first entry waits for its last |
| Several syncs of one file at once | Not built. An error is reported to only one of them, so the other could succeed falsely |
| **Write on during a sync, and then sync all those files and the folder side by side** | Chosen |

Medians of three runs of `journal_bench FOLDER 1100000 IN_FLIGHT 100000 3`, with 120 ms added to each sync:

| In flight | Before | After |
|--:|---|---|
| 32 | 0.06 GB/s, 643 ms an append | 0.16 GB/s, 256 ms |
| 64 | 0.07 GB/s, 1,427 ms | 0.30 GB/s, 252 ms |

Now only the bytes in flight limit it. Under 1 MiB still waits for the running sync, so that votes share writes. A lone vote changes threads once more:
in the best of three runs it took 0.29 ms and 156 µs of CPU, against 0.24 ms and 117 µs. With quick syncs and four appends of 1 MB in flight, the disk's other load
decided: 0.9 to 1.1 GB/s, against 0.6 to 1.9.

## Yielding only when intake is pressed

A holder yielded whenever a block had come in the last 200 ms, so a burst that was spread out left the store idle, and was then read back from the journal. It now yields only while pieces are on their way for over half of the time, or wait for credit.
Going by the queue for credit alone was not built: on a full link the queue may stand in the network instead.

Two steps of 800 blocks of 8 MiB, each spread over 4 s, went to four helpers. One run each, on four cores of a busy VM:

| | Worst lag, s | Records read back | Page faults a raw GB | Largest helper, MB | Helpers' CPU-s a raw GB |
|---|--:|--:|--:|--:|--:|
| cbc8131 | 0.99 | 63% | 11,700 | 204 | 0.43 |
| Steps side by side | 1.06 | 63% | 11,900 | 207 | 0.49 |
| **And this rule, with shared write buffers** | 0.27 | 0 | 4,400 | 93 | 0.41 |

So reading back was not what kept the CPU from 0.15 s a raw GB. Without pauses it was 0.31 to 0.35, against 0.39, and the profile is flat: receiving 15%, the loop's own code 16%, creating files 8%, sending 6%, and page faults, polling and the store's read-back 5% each.
