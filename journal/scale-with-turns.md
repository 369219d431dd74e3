# Scale before the uplink

What the send path of e6803db, with its turns and soundings, did at scale. [send-path.md](send-path.md) says why it was replaced.

## One machine

One 32-core AMD EPYC VM with 125 GiB of memory, one disk and loopback links carries everything. The ranks have 13 cores, and the helpers, etcd and the
store the other 19. Forty aligned simulations send blocks of 4 KB (8x8x16), and `tidepool verify` checks every cell.

The first of two runs of `tools/swings.py` sends eight steps while the pool goes from 64 helpers to 256, 512 and 64. Resizes meet half-built steps, ranks learn of views
0 to 30 s late, and one helper is killed and another paused. The second sends six steps to a steady pool, with the same faults.

| | Target | 80,000 ranks | 160,000 ranks |
|---|---|---|---|
| Blocks lost, duplicated, out of order or out of bound | 0 | 0 of 640,000 | 0 of 960,000 |
| Slowest answer | 2 s | 1.15 s | 1.68 s |
| IN_DOUBT answers | 0 | 0 | 0 |
| Worst stall in the steady steps | | 3.3 to 5.3 s | 15.4 to 17.0 s, and 19.7 s in the first |
| Worst stall in a resize | 2 s more | **Missed:** 6.7, 8.0 and 7.3 s | |
| Worst stall with a helper killed, and paused | 2 s more | 8.1 and 6.9 s, with no steady run on 512 to compare | 12.2 and 14.9 s |
| Worst publish lag | | 1.2 s | 2.3 s |
| Drain from 512 to 64 | 20 s | 8.2 s | |
| Descriptors of one process | 20,000 | 10,427 | 11,112 |
| Memory of one helper | 256 MB | 46 MB | 51 MB |
| Files a block | 0.0625 | 0.030 | 0.032 |

These are one run each: the first at fbbaf8e, and the second at b249002 on a slower VM. Growing the pool here adds processes and no cores, and each block then costs more, since fewer share a sync or a message. That is most of the stall in a
resize. Both commands exit with 1 for the stalls, which depend much on the VM: on the slower one a growth stalled for up to 23 s.
They need a quiet machine: on a VM whose CPUs waited for their host a tenth to a third of the time, an older commit
(2714e6e) had up to 84,366 IN_DOUBT and stalls of 110 s, and that has not been repeated.

`bench/membership/costs.py` measured these at 70e6080, in one to four runs each:

| | Target | Result |
|---|---|---|
| Until the last of 192 or 256 joiners serves, under 80,000 ranks | 2 s | 1.5 to 1.9 s |
| The same for 448 at once, on an idle pool | 2 s | 1.6 to 2.5 s, so **missed** at times. Starting the processes takes most of it |
| etcd's transactions to open 40 runs | Independent of the ranks | 80 with 2,000 ranks, and 100 to 114 with 80,000. Sending takes none |

## Several machines

The design load, 80,000 blocks of 8 MiB every 30 s, has run on 183 VMs. With `encode = "auto"`, 64 helpers on 40 machines kept up with it, though not on busier hosts. Raw blocks were
more than the VMs' network could carry, and 5 MiB was the largest size that fitted.

**Hardware.** AMD EPYC VMs: 64 with 4 cores for helpers, 96 with 2 for ranks, 20 MinIO shards with 4, and three etcd members with 2. Their speeds
drift, and can differ by 2x. Each link is a tunnel with one thread for both directions, so packets and new connections cost far more than on a real
network. From the ranks' machines to the helpers', plain TCP (`bench/network/tcp_limit.py`) carried 18.2 GB/s before the first run, and 17.3 before the resizes.

**Method.** `tidepool generate --part` and `verify --part`, as in load-testing.md, with 40 aligned simulations
of 2,000 ranks, a period of 30 s and a ratio of 7.5. Ranks learn of views 0 to 30 s late. Each figure is from one run at the commit named. A rate is raw bytes over the time
in which any rank waited. Unless marked, every block in the tables' runs was saved and every cell verified, and none was duplicated, out of order or out of bound.

### Resizes and faulty helpers

Blocks of 5 MiB, or 419 GB a burst, at 5f6f027. These are consecutive steps. A resize begins 1 s into its burst, and a fault strikes a ledger member 7.5 s in, for 10 s.

| Step | Median stall, s | Worst stall, s | Raw GB/s | Worst lag, s | Slowest answer, s | IN_DOUBT |
|---|--:|--:|--:|--:|--:|--:|
| 64 helpers | 23.8 | 24.2 | 17.3 | 0.8 | 1.20 | 0 |
| To 256 | 24.8 | 25.3 | 16.6 | 2.0 | 1.20 | 0 |
| To 512 | 25.4 | 25.8 | 16.3 | 3.7 | 1.23 | 0 |
| One killed | 25.0 | 25.5 | 16.4 | 3.8 | 1.23 | 0 |
| Another paused | 25.0 | 25.2 | 16.6 | 2.6 | 1.24 | 0 |
| To 64 | 24.2 | 24.8 | 16.9 | 1.2 | 1.19 | 0 |
| 64 helpers | 23.6 | 24.3 | 17.3 | 1.5 | 1.21 | 0 |

The links set the stall. The helpers used 3,837 CPU-s, so the cost was 0.75 raw GB for each CPU-second with etcd. The store used 2,532 and the ranks 4,229.

### Faults of machines

Blocks of 3 MiB go to 64 helpers, at 447ac2b. Each fault came about 6 s into a burst. A power loss drops the unsynced writes of helpers and etcd; the store's machines stayed up.

| Fault | Worst stall, s | Worst lag, s | Slowest answer, s | IN_DOUBT |
|---|--:|--:|--:|--:|
| None: two steps | 16.2 | 1.0 | 1.18 | 0 |
| One machine cut off for 6 s | 16.6 | 1.5 | 1.28 | 0 |
| Power loss on one machine, back after 3 s | 16.7 | 1.2 | 1.19 | 0 |
| Power loss on all helpers' machines and etcd, back after 6 s | 24.3 | 3.0 | 1.91 | 1,391 |
| One machine destroyed | 16.8 | 1.1 | 1.17 | 0 |

### The full volume

Three steps of 8 MiB blocks, 671 GB each, with a helper paused for 10 s in the third. No answer was IN_DOUBT or took over 1.25 s.

| `encode` | Helpers, machines | Commit | Raw GB/s | Worst stall in each step, s | Worst lag, s | Files a block | Keeps up |
|---|---|---|--:|---|--:|--:|---|
| `helper` | 512, 64 | 34f1ec3 | 16.1 | 114, 90, 65 | 3.6 | 0.056 | No: the load is 22.4 GB/s, more than plain TCP carried |
| `auto` | 64, 40 | 5f6f027 | 30.2 | 22.0, 22.2, 22.4 | 9.1 | 0.050 | Yes |
| `auto` | 32, 32 | 447ac2b | 22.7 | 27.3, 29.9, 31.4 | 88 | 0.045 | No |

With `auto` the cost was 1.7 raw GB for each of the service's CPU-seconds, and the largest helper had 309 MB.

### On busier hosts

Another 183 VMs of the same kinds lost up to 47% of their CPU to their hosts, and plain TCP carried 17.0 GB/s. These runs are at c5a2520 and 45746e8. No answer was IN_DOUBT or took over 1.6 s.
Those marked † were checked for their answers only. In each step with 5 MiB, one or two starved senders set the worst stall where it is over 30 s.

| Run | Worst stall in each step, s | Worst lag, s |
|---|---|--:|
| The swings above, with 5 MiB | 117, 88, 58, 28.4, 28.2, 28.8, 27.9 | 4.8 |
| The same with a period of 34 s † | 29.2, 31.8, 30.1, 31.6, 34.3, 29.5 | 5.1 |
| 512 helpers: steady, one killed, one paused † | 29.4, 32.4, 30.1 | 3.0 |
| The same, begun without that helper † | 33.7, 32.6 | 3.0 |
| 8 MiB with `auto`, 40 helpers' machines and 44 shards, a helper paused in the third step | 62, 64, 36 | 4.0 |
| The same with 20 shards and no fault † | 45, 36 | 57 |

In the first run one sender missed the period, and finished its step only after three more bursts. The other 95 took at most 30.2 s. Here `auto` took in 21 GB/s, so 40 machines did not keep up.

### Targets

| | Target | Result |
|---|---|---|
| Acknowledged blocks lost, duplicated, out of order or out of bound | 0 | Met |
| Slowest answer, with at most one faulty helper | 2 s | Met |
| IN_DOUBT with at most one faulty helper | 0 | Met. See also few machines |
| Intake | 80% of plain TCP | Met: 89% with 8 MiB, and 94 to 100% with 5 MiB, or 85% on the busier hosts |
| Throughput for each helper at 512 | 85% of that at 64 | Met: 110%. With eight on each machine and 5 MiB, 64 helpers took 1.87 GB/s from 10,000 ranks, or 83% of their plain TCP |
| Stall added by a faulty helper | 2 s | Met: none over the step before on 512 helpers, and at most 0.6 s on 64. On the busier hosts, none over a run begun without that helper |
| Stall added by a resize | 2 s | Met: at most 1.6 s over the steady steps on 64. **Missed** on the busier hosts by one starved sender, at 2.7 s, and on few machines |
| From a new helper's start until it serves | 2 s | Met in the resizes: at most 1.5 s. **Missed** when a whole pool started together, at up to 2.8 s |
| Drain from 512 to 64 | 20 s | Met: 6.7 s |
| Publish lag | 3 s | Met on 64 and 256 helpers. **Missed** on 512 with 5 MiB and more, and with `auto`. With 3 MiB it was at most 1.8 s on all sizes. All runs end together, and in a run of a quarter the size on 512 helpers, up to 1.8 s of a 2.0 s lag went on writing the last 6 to 13% of each step's blocks. With `auto` the store is the limit: 44 shards instead of 20 cut the lag to 4.0 s |
| Descriptors of one process | 20,000 | Met: at most 10,272 |
| etcd's load | Independent of the ranks | Met: with 64 helpers it used 5 to 6% of its cores, under 80,000 ranks and under 10,000 |
| Files a block | 0.0625 | Met: 0.034 to 0.056. An earlier run of simulations with only 250 large blocks **missed** it, at 0.18 |

### Few machines

The same counts ran on four 8-core machines for helpers, so with 128 behind each link, and five for ranks. There the turns that ranks take set the stall of small blocks: with no span (ec468f2),
64 helpers took in a burst of 4 KB in 3 to 5 s. These runs are at cb886d5. All blocks were verified, and no answer was IN_DOUBT or took over 1.3 s.

| Worst stall, s | 64 | 256 | 512 | Kill | Pause | Shrink | 64 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 4 KB | 12.1 | 12.1 | 12.1 | 12.1 | 12.1 | 12.1 | 12.1 |
| 4 KB, on three machines | 15.2 | 15.2 | 15.1 | 15.1 | 15.0 | 15.1 | 15.1 |
| 128 KiB | 12.2 | 15.3 | 23.2 | 21.9 | 18.4 | 16.8 | 13.4 |

With 128 KiB the target for a resize is **missed**: more helpers on the same links share fewer messages. A shrink from 512 helpers on 15 machines to 64 on four **missed** it too, at 15.3 s against 12.1, with 16 KiB and no IN_DOUBT.

**A machine that is starved of CPU can put sends in doubt.** One helpers' VM lost 50 to 60% of its CPU for two steps, and 8 answers were IN_DOUBT. A VM with 16,000 ranks that lost a third of its CPU
had up to 686, and sent only a quarter of its blocks in three minutes. Its ranks now make half as many connections, but that cure has not been tried on a VM as slow.

### A slow sender

One of five sending machines was capped at 0.1 GB/s under 512 helpers, with 2,000 ranks of 8 MiB in all, at 0520952. No send ended in doubt. Its blocks took 42 s where its link needs 34, and it sent 4.7 GB for 3.4.
