# Where the time of the main job goes

At the full load, a burst's stall is set by one starved sender, and the time until it is visible by the store. The median sender is within 1.5 times the limit, or 1.9 while the pool gains machines, and every step is visible within twice the limit.

## The question

Which phase of a burst is furthest from the hardware's limit, and are its machines busy, waiting, or held up by a few?
One machine cannot answer that: it has neither links nor room for 671 GB. It takes the full load's 233 VMs once, after eleven have shown that the meters work.

## Method

This is **one run of 68db1369 at full size**: 40 simulations of 2,000 ranks write 671 GB every 30 s, with default settings. Ranks have 96 VMs of 4 cores, helpers 96 more, and the store 40 MinIO shards of 3 cores.
Links are tunnels that use the VMs' cores, and hosts are shared, so another day's figures differ. `bench/phases/meter.py` sampled every machine ten times a second, and `bench/phases/table.py` made the figures from those samples and the generator's records.

The limits were measured on the same machines, a minute before, by programs that only move the bytes:

- **Sending.** Each sender moves 0.79 GB, as it does in a burst with parity, in segments of 1 MiB that are synced. Into 64 machines the median sender took 4.3 s, and the last 4.6. Into 96 they took 2.6 and 15.3 s, and nine in ten 5.8.
- **Storing.** The helpers' machines upload 61 GB, which is a step at its ratio of 10.8, in equal parts to the shards. The median took 9.0 s, and the last 13.2. No step can be visible sooner while each shard gets an equal part, even if storing began at once.

## The table

Times are seconds after the step was due: when half of the machines had finished, nine in ten, and the last. *Visible* is over the 40 simulations. A resize begins 1 s into its burst, and a fault 1 to 1.5 s in.

| Step | Ranks send | Its limit, for the median | Helpers write back | Shards take in | Visible | Its limit |
|---|---|--:|---|---|---|--:|
| 0. 64 helpers | 5.4, 5.7, **6.9** | 4.3 | 15.8, 18.0, 22.6 | 17.2, 18.4, 19.2 | 17.8, 22.3, **23.4** | 13.2 |
| 1. To 256, and one paused for 10 s | 4.8, 5.0, **5.6** | 2.6 to 4.3 | 12.6, 15.7, 18.4 | 15.7, 16.7, 17.3 | 16.5, 18.2, **19.1** | 13.2 |
| 2. To 512, and one killed | 3.5, 3.9, **12.8** | 2.6 | 16.3, 17.9, 18.8 | 16.3, 17.5, 18.5 | 20.7, 21.5, **21.8** | 13.2 |
| 3. No fault | 3.6, 3.8, **4.6** | 2.6 | 17.5, 20.4, 21.4 | 11.8, 13.3, 21.0 | 22.9, 23.5, **23.8** | 13.2 |
| 4. A machine's six helpers killed | 3.5, 3.8, **4.4** | 2.6 | 11.1, 14.0, 15.9 | 10.3, 12.2, 15.2 | 17.3, 17.8, **17.8** | 13.2 |
| 5. To 64 | 6.2, 6.5, **17.6** | 4.3 | 17.2, 18.1, 18.5 | 17.6, 18.0, 18.0 | 18.5, 18.7, **18.8** | 13.2 |

| Step | Long tail of sending, s | An answer: median, slowest 1%, slowest, s | A block, from due to saved: median, slowest 1%, s | Answers after 2 s |
|---|--:|---|---|--:|
| 0 | 1.2 | 1.00, 1.37, 2.09 | 3.5, 5.6 | 31 |
| 1 | 0.6 | 1.00, 1.04, 1.90 | 3.0, 4.8 | 0 |
| 2 | 8.9 | 1.00, 1.11, 1.73 | 2.4, 5.0 | 0 |
| 3 | 0.8 | 1.00, 1.10, 1.60 | 2.4, 4.0 | 0 |
| 4 | 0.7 | 1.00, 1.09, 1.73 | 2.4, 3.5 | 0 |
| 5 | 11.1 | 1.00, 1.14, 2.40 | 3.6, 9.6 | 128 |

The typical answer is BUSY after 1 s: there were 1,035,054 for 480,000 blocks. Every cell was verified, and none was lost or wrong. The 159 late answers and one IN_DOUBT break P4.

### What the machines did, until nine in ten had finished

Each is the range over the six steps, in percent. *Other* is the kernel, the tunnel and the meter. *Withheld* is time for which the host did not run a core that had work. A link is counted against 0.5 GB/s.
A machine *only waits* in a slice of 0.2 s in which its cores, link and disk are each under a quarter used.

| | Cores: program | Other | Withheld | Idle | Sending or receiving | On disk | Only waiting | For what |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| Ranks send | 13-23 | 19-22 | 9-13 | 46-57 | 28-42 | 0-5 | 11-20 | By the reasons for BUSY: mostly for helpers in steps 0, 1 and 5, and for the link in the others |
| Helpers take in | 10-21 | 30-39 | 10-15 | 28-48 | 41-54 | 16-29 | 0-21 | |
| Helpers write back | 3-7 | 9-15 | 5-11 | 68-83 | 8-16 | 1-3 | 39-71 | For the store. Assemblers that logged a slow step waited a median of 3.2 to 4.4 s for packs, and 1.7 to 7.7 s to read their indexes, in steps 0 to 4 |
| Shards take in | 19-31 | 19-29 | 5-9 | 33-57 | 16-32 | 4-9 | 7-38 | For the slowest shards, at which helpers' requests gather |

### Why the last were last

- **Senders: a slower machine, and then more work.** In every step the host withheld 61 to 83% of the CPU time that the last sender wanted, against 9 to 14% of the median's. It was another machine each time.
  In steps 2 and 5 it also sent 1.07 and 1.15 GB, where the median sent 0.79 and 0.99. The bare program met such a machine too, and took 15.3 s. No fault made a tail: step 4 was the quickest.
- **Shards: a slower machine with an equal share.** In step 3, 38 shards were done after 14.2 s, and one after 21.0. Its host withheld 57% of its time, and it took 0.1 GB/s throughout. All 40 simulations waited for it, since each has packs on every shard.
  The store as a whole took 9 GB/s at its peak in steps 3 and 4, and under 1 GB/s from 12 s on.
- **Steps: waiting for others.** In steps 2 to 4, the last shard had its bytes 2.6 to 3.3 s before the last step was visible. Assemblers read the packs' indexes from the same busy shards.
  For 40 steps, 50 to 118 assemblers logged one as slow, so late steps are assembled up to three times.
- **Steps 2 and 5** were visible only after their last sender. Step 5 then took 1.2 s more, and its 448 drains ended within 7 s.

## Past the load

The same machines then took four bursts 12 s apart, on about 256 helpers, which is more than the store's rate.

| Step | Ranks send: half, nine in ten, last | Visible: half, nine in ten, last |
|---|---|---|
| 0 | 4.6, 5.1, 18.8 | 22.6, 28.9, 33.6 |
| 1 | 3.7, 4.1, 11.5 | 25.8, 38.0, 43.7 |
| 2 | 3.6, 3.8, 5.8 | 31.1, 35.0, 37.4 |
| 3 | 3.3, 3.5, 6.1 | 24.0, 25.5, 26.1 |

The median stall did not grow, and every cell was right. But the generator made the next burst during this one, so senders' cores were under 8% idle in the first three. 14,629 answers came after 2 s, and one was IN_DOUBT.
In the first two steps the last sender moved 1.8 times the median's bytes.

## What follows

| Phase | Kind of delay | So | At most |
|---|---|---|---|
| Storing | The tail, and waiting | Place packs late on the shards that answer, and hedge. Carry indexes in the flush's answer, so that nobody reads them back | At the store's peak of 9 GB/s, 7 s for what took 15 to 21 |
| Storing | Waiting | Begin during the burst. In step 0 the store took nothing for 4 s | 2 to 4 s |
| Sending, the last machine | The tail | Give a starved sender less to do. It should not send more than the others, and it answers BUSY twice for each block | Not known: the bare program suffers as much |
| Sending, nine in ten | Busy | The tunnel and kernel take more CPU than the product, so only fewer bytes help much | The median is at 1.26 to 1.44 times its limit where the number of machines is steady or falls |
