# Membership at scale

## The problem

Every helper watched every key, so a resize cost etcd the square of the pool. On [several machines](several-machines.md) the last of 448
joiners served after 7.6 s, against a target of 2 s. And every helper that a rank asked raced to declare and unpark its run.

All figures are from `bench/membership/costs.py` on a 32-core VM, with one TLS etcd member and the helpers on it. Each is a single run unless it
is a range. Builds used up to 8 of the cores at times, and CPU times of like runs differ by up to a half. Those of `scale` and of joins
include 2 s more. "Before" is e522524.

A profile of 64 to 512 to 64 helpers put nearly half of all CPU in etcd, which sent 216,000 watch messages. In the helpers, the largest share of
Tidepool's own code was the rebuilding of the ring after each update.

## Options

| From 64 to 512 helpers, with `scale` | etcd, CPU-s | Helpers, CPU-s | Watch messages | 512 idle helpers, cores | One faulty relay costs |
|---|--:|--:|--:|--:|---|
| Before | 51 | 46 | 97,908 | 0.33 | |
| Direct watches, applied every 100 ms, and a first copy from a seed (47faf8b) | 59 | 70 | 238,127 | 0.35 | |
| One relay for each helper, with a heartbeat every 250 ms (c42d385) | 13 | 29 | 14,336 | 0.78 | By its timers, 0.5 s if paused, and about 5 s if stale |
| **Two relays for each helper, with a heartbeat every 2 s** | 10 to 14 | 26 to 43 | 14,336 | 0.33 to 0.55 | Nothing |

- **Batches in the helpers save etcd nothing**, since it still encodes each event for each stream.
- **Two sources cost less than watching one closely.** Nobody has to tell a paused relay from a quiet pool in time, so the heartbeat can be slow.
  Each change arrives twice, which the noise hides. c42d385 passed 5,000 seeds of the simulation, but fails the two tests that give a change 50 ms to
  pass a paused or stale relay.
- **No tree.** At 1,024 helpers a relay has about 126 listeners, so a second level would only add a hop, and more helpers whose faults matter.
- **Relays are the oldest helpers, not the first in the ring.** The ring's front changes all through a resize, and in a shrink to an eighth most of it
  leaves. This was reasoned, not built.
- **The way back is slow to trigger on purpose.** If slow relays sent everyone to etcd, the square would return just when the machine is busiest. So any
  progress counts, and a relay that has seen etcd's newest revision vouches for it, since other users of an etcd move its revision too.
  Under 80,000 ranks, with the cores saturated, three runs of resizes began one extra watch between them.
- **A joiner takes only a copy that has its own lease.** That proves that the seed follows the same etcd, and is not stale, with no extra call.

## Results

| | Before | After |
|---|---|---|
| 448 join at once: the last serves after | 4.6 s, and 2 leases expired | 1.6 to 2.5 s; the median 1.3 to 1.7 s |
| etcd's and the helpers' CPU-s for that | 52 and 60 | 7 to 11, and 25 to 38 |
| 448 drain at once | 2.3 s; 29 and 27 CPU-s | 0.4 to 0.6 s; 3 to 4, and 8 to 10 CPU-s |
| 192, or 960, join at once: the last serves after | | 0.8 to 1.2 s, or 3.9 s |
| `scale` from 64 to 1,024 | 18.5 s; 172 and 129 CPU-s | 8.9 s; 30 and 96 CPU-s |
| `scale` from 1,024 to 64 | 10.9 s; 112 and 78 CPU-s | 2.8 s; 12 and 30 CPU-s |
| `scale` under 80,000 ranks: the slowest joiner | | 1.5 to 1.9 s |
| `scale` from 512 to 64 under 80,000 ranks | | 5.8 s |
| Opening 40 runs with 2,000 ranks | 1,461 to 1,739 transactions; 8.2 CPU-s of etcd | 80; 0.4 to 0.6 |
| Opening 40 runs with 80,000 ranks | 2,183; 7.9 | 100 to 114; 0.8 |

With 80,000 ranks the helpers are busy enough that some openers overrun their turn of 0.4 s, which probably explains the transactions above 80.

**A wrong guess:** that a cheap etcd would make the drain quick. Under load it still took 29.8 s, because `scale` drained 32 helpers at a time to protect
etcd, and each waited for a core. It now tells all at once (bb826e8), and the oldest 32 last, so that the relays outlast the others.

## What is left

- **448 joins on one machine are at the edge of 2 s.** What remains is the start of a process, about 50 ms of CPU, and it is flat: the kernel, loading
  46 libraries, OpenSSL, and a timer calibration in Highway.
- **Leases still cost etcd about 2.3 ms for each renewal**, or 1.6 cores at 1,024 helpers. `GOGC=400` and `GOMAXPROCS=4` each saved under a tenth of that,
  and `GOMAXPROCS=2` with the former 40%, at the price of etcd's reserve. None was kept. Renewing through the relays would make a helper's life depend
  on them. A gRPC stream was not tried.
- **When every helper drains at once**, other than through `down`, no relay is left, and all watch etcd for their last moments, as before.
