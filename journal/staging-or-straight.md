# Staging on helpers, or writing straight to the store

Staging syncs a record on two helpers and packs it later: three writes and a network copy. A helper could instead write a pack of
whatever it has and answer once that is durable: one write.

The loser is `TP_STRAIGHT=1` in f563b8a, with the same two pack writers and group commit. `./run bench uneven slow-store` sends an uneven 8 GB
burst. The slow store adds 20 ms to a pack on average, and 500 ms more to one in 50 (`bench/limits/slow_store.cpp`). Three runs:

| Store | Design | Mean stall, s | Worst stall, s | Mean file, MB | Worst lag, s |
|---|---|---|---|---|---|
| Fast | Staging | 0.71, 0.81, 0.90 | 1.25, 1.61, 1.64 | 14.4 | 0.32 |
| | Straight | 0.51, 0.51, 0.56 | 0.89, 0.94, 1.07 | 1.6 | 0.11 |
| Slow | Staging | 0.70, 0.83, 0.82 | 1.25, 1.69, 1.36 | 14.4 | 0.78 |
| | Straight | 0.90, 0.93, 0.95 | 1.70, 1.54, 1.64 | 3.5 | 0.08 |

With a fast store, straight wins clearly: a third less stall, about a sixth less CPU, and 60 MB of memory against 170. Part of that
comes from running on one machine, where both copies and the store share one disk. Staging's stall does not depend on the store at all.

**Staging stays.**

- A mildly slow store already reverses the order, and with the store down nothing could be saved. Staging goes on until its disks are full.
- Straight makes four to nine times the files. At 1.6 MB each, 21.3 GB/s of raw blocks is about 1,800 creates a second on a shared file system.

Not built: writing straight while the store is fast, and staging when it is late. It would keep the promises, but not the file count.
