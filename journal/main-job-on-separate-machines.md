# The main job on separate machines, with repair from the sender and packs sent ahead

## The question

One machine has no real links, and its processes share one disk. On separate machines a link's two directions compete, and senders stall on hosts that others share. Three things can only be seen there:

1. Does a machine that is lost a second into a burst now add under 2 s to the stall? With 68db1369 it doubled the stall.
2. Do packs that are sent during the burst make steps visible sooner, and leave the stall alone where the directions compete?
3. Does one slow shard still hold up every simulation?

The smallest cluster that shows them is one eighth of the full load, on 25 VMs. The full load follows only if that passes.

## The answers

**It did not pass, so the full load was not run.** These are medians of three runs of 2a3b9da7, alternating with 68db1369. [The manual](../docs/scale.md#one-eighth-of-it) has them with their ranges.

1. No. A killed machine adds 2.4 s and a paused one 2.6 s to the stall of the same 32 helpers in step 4. With 68db1369 they add 4.1 and 3.9 s, and left 75 sends IN_DOUBT. Now there are none.
2. Only a little is written during the burst: the store had at most 2.2 GB of 8 after 4 s, in run 3. Steps 0 to 3 are visible in 0.71, 0.97, 0.91 and 0.85 of the old time. What those writes cost the stall was not timed apart.
3. No. With one shard of four at 50 MB/s, a step is visible after 15.5 s instead of 39.3.

| Target | Measured | |
|---|---|---|
| Median stall at most 1.15 times the floor, which is 3.2 s | 4.3, 4.5 and 4.5 s, or 1.5 to 1.6 times | Missed |
| And 2 s more with a lost machine, which is 5.2 s | 6.9 s if killed, 7.1 s if paused | Missed |
| Worst over median at most 1.1 times the floor's 1.46 | 1.9, 1.7, 1.2, 1.2 and 1.5 by step. Without starved senders the first two are 1.7 | Missed in steps 0 and 1 |
| Visible in 0.85 of 68db1369's time | 0.71, 0.97, 0.91, 0.85 and 0.39 | Missed in steps 1 and 2 |
| And at most 3 s later with a fault | 1.6, 4.1, 3.1 and 5.4 s | Missed in steps 2 to 4 |
| No late answer and no IN_DOUBT | The slowest answer took 1.7 s | Met |
| Every cell verified | 150,000 blocks | Met |

## Method

Twelve VMs of 4 cores have the 10,000 ranks of five simulations, which write 84 GB every 30 s. Eight have helpers, and are a failure domain each. Four have a MinIO shard, and one has etcd and the catalog. Each fault of a helper begins 1 s into its burst.

| Step | Helpers | What happens |
|--:|--:|---|
| 0 | 24 | Nothing |
| 1 | 32 | The pool grows, and one helper is paused for 10 s |
| 2 | 32 | A machine's four helpers are killed |
| 3 | 32 | Another machine's are paused for 10 s |
| 4 | 32 | One shard's link is capped at 400 Mbit/s |

The floor is a bare program that sends 0.74 GB from each sender to synced files on the eight machines. It ran 44 s before each run's first step.
**The hosts are shared, and withheld about a third of the CPU time that the machines wanted.** That changes from burst to burst, so differences of a second prove little.

## Why the first run was slower than 68db1369

In run 2 below, ranks sent 11.4 to 11.9 GB in steps 2 to 4, for 7.8 to 8.4 GB that were stored. So the surplus was protection, and not records that had been left unshrunk.
A build that traced every copy showed the cause. In each burst, one to four of the helpers' machines were starved, and took 200 to 400 ms for a record where the others took 30.

1. A stripe of six records and a parity needs seven of the eight machines, and one of five needs six of the seven that a loss leaves. So the second slowest machine set the pace of all.
2. A sender judged helpers one by one, and counted a domain as well while any of its four was. In one burst without a fault, two machines took 13% of the copies and half of the time that copies were under way. An uplink has only a few under way at once.
3. A late record used up its stripe's 2 s, so the parity was never offered, and all six records got second copies. That was 1.2 to 1.5 GB in a burst with a lost machine.

68db1369 has the same rules. Its hosts withheld less in the first run, and in later runs it stalled as long.

## Options

Two runs switched between options from burst to burst. Their cells were not verified, and the first lacks some senders' records. Each figure is one burst.

| Run | Option | Median stall with a machine killed, s | Paused, s | Second copies, GB |
|---|---|---|--:|---|
| First | As before | 7.1, 5.2 | 11.0 | 0.35 to 1.35 |
| | A domain with any late helper narrows stripes, to four records. A parity has a second of its own, and may take a record's place | 5.8, 5.7 | 6.8 | 0.01 to 0.12 |
| | The same, down to three records | 4.9, 5.7 | | 0.01, 0.03 |
| Second | As before | 4.2, 4.6 | | 0.29, 0.85 |
| | A domain with half its helpers late narrows stripes to four, and is chosen last. A parity has a second of its own | 5.3, 5.1 | 5.0 | 0.28 to 0.58 |
| | **The same for a domain with one of its four late** | 3.9, 4.0 | 4.1 | 0.04 to 0.31 |

The last was chosen, as a quarter of a domain's helpers, so that one late helper does not mark a whole rack. Only domains of four were tried. Three records were no quicker beyond the noise, and cost up to 14% more bytes where four cost 7%.
A parity in a record's place was left out, since the second run had few copies without it. The three parts of the change were not timed apart.
The gain in bytes is clear: steps 2 to 4 now send 9.5 to 10.7 GB. The gain in time over eacef813 is within the noise, but for the paused machine.

### Wrong guesses

- That the new rule for when to shrink left records larger. The store's sizes refuted that.
- That the senders' turns did not happen. They replaced 0.15 to 0.4 GB in each burst with a loss.
- That half of a domain's helpers is the safer sign. An uplink has only a few late copies in a burst, so it learnt too late.

## Every run

Runs 1 and 2 had no floor, and that of run 6 was started too late to give a figure. In run 6 the shard's cap also began 5 s after its step was due, instead of 5 s before.
The floor's median and worst sender took 2.8 and 4.1 s before run 3, 2.5 and 4.6 before run 4, 2.2 and 5.5 before run 5, 3.4 and 4.7 before run 7, and 3.6 and 4.0 before run 8.
Every cell of every run was verified, and no answer took over 2 s. A sender is *starved* if its host withheld half of the CPU time that it wanted until its last block was saved.

| Run | Step | Median stall, s | Worst, s | Worst of those not starved (how many were) | Visible, s | Ranks sent, GB | Withheld from the median sender, % | From the median and the worst helpers' machine, % | IN_DOUBT |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1. 68db1369 | 0 | 4.1 | 4.3 | 4.3 (0) | 10.5 | 9.1 | 15 | 22, 53 | 0 |
| | 1 | 3.6 | 4.3 | 3.8 (2) | 10.7 | 8.9 | 19 | 18, 43 | 0 |
| | 2 | 6.7 | 7.3 | 7.3 (1) | 12.3 | 11.1 | 22 | 15, 56 | 4 |
| | 3 | 5.5 | 6.1 | 6.1 (3) | 11.4 | 9.2 | 18 | 21, 54 | 0 |
| | 4 | 2.9 | 3.0 | 3.0 (0) | 42.3 | 8.9 | 14 | 14, 41 | 0 |
| 2. eacef813 | 0 | 3.6 | 7.5 | 4.4 (2) | 8.1 | 9.4 | 20 | 11, 56 | 0 |
| | 1 | 4.2 | 6.8 | 4.3 (4) | 11.7 | 9.6 | 27 | 28, 44 | 0 |
| | 2 | 6.7 | 7.4 | 7.4 (1) | 13.9 | 11.8 | 25 | 20, 67 | 0 |
| | 3 | 9.8 | 12.0 | 10.6 (1) | 14.6 | 11.9 | 8 | 36, 64 | 0 |
| | 4 | 5.1 | 7.4 | 5.1 (4) | 15.4 | 11.4 | 11 | 30, 72 | 0 |
| 3. 2a3b9da7 | 0 | 4.1 | 9.3 | 7.2 (1) | 10.0 | 9.4 | 28 | 27, 58 | 0 |
| | 1 | 4.5 | 7.7 | 7.7 (1) | 9.6 | 9.7 | 37 | 32, 50 | 0 |
| | 2 | 6.9 | 9.3 | 7.1 (4) | 14.2 | 10.7 | 46 | 34, 74 | 0 |
| | 3 | 8.0 | 9.6 | 8.3 (4) | 15.8 | 10.2 | 46 | 39, 70 | 0 |
| | 4 | 4.5 | 6.7 | 4.9 (5) | 18.8 | 9.6 | 43 | 45, 57 | 0 |
| 4. 68db1369 | 0 | 5.3 | 8.3 | 5.4 (2) | 14.3 | 9.6 | 21 | 40, 59 | 0 |
| | 1 | 5.8 | 7.6 | 6.2 (3) | 11.4 | 9.5 | 18 | 29, 49 | 0 |
| | 2 | 7.6 | 9.7 | 9.7 (4) | 12.3 | 10.3 | 36 | 34, 57 | 7 |
| | 3 | 8.1 | 9.3 | 8.3 (3) | 14.6 | 9.5 | 35 | 29, 53 | 5 |
| | 4 | 3.6 | 5.8 | 4.0 (2) | 39.3 | 9.0 | 32 | 33, 45 | 0 |
| 5. 2a3b9da7 | 0 | 4.3 | 7.5 | 7.5 (1) | 10.1 | 9.1 | 31 | 30, 49 | 0 |
| | 1 | 4.1 | 7.8 | 7.8 (1) | 11.7 | 9.5 | 29 | 32, 46 | 0 |
| | 2 | 5.5 | 6.4 | 6.4 (2) | 12.0 | 10.2 | 30 | 38, 61 | 0 |
| | 3 | 5.0 | 7.2 | 7.2 (3) | 12.9 | 10.0 | 32 | 31, 54 | 0 |
| | 4 | 3.7 | 7.1 | 3.8 (4) | 15.5 | 9.5 | 23 | 33, 62 | 0 |
| 6. 68db1369 | 0 | 4.6 | 10.6 | 4.6 (3) | 18.7 | 9.0 | 25 | 46, 63 | 0 |
| | 1 | 5.0 | 8.5 | 5.0 (5) | 15.1 | 9.3 | 44 | 37, 49 | 0 |
| | 2 | 8.3 | 9.1 | 8.4 (5) | 32.3 | 10.7 | 45 | 18, 64 | 21 |
| | 3 | 10.4 | 10.9 | 10.9 (4) | 19.9 | 10.0 | 47 | 36, 68 | 20 |
| | 4 | 5.1 | 6.4 | 5.3 (3) | 46.7 | 9.2 | 41 | 41, 69 | 0 |
| 7. 2a3b9da7 | 0 | 5.1 | 9.6 | 5.8 (1) | 13.0 | 9.4 | 31 | 29, 66 | 0 |
| | 1 | 4.9 | 8.1 | 5.1 (3) | 13.0 | 9.6 | 36 | 32, 73 | 0 |
| | 2 | 7.9 | 8.3 | 8.0 (3) | 15.2 | 10.5 | 46 | 43, 69 | 0 |
| | 3 | 7.1 | 8.4 | 7.3 (4) | 13.2 | 10.1 | 47 | 40, 59 | 0 |
| | 4 | 4.8 | 5.3 | 5.2 (4) | 14.2 | 9.7 | 43 | 42, 66 | 0 |
| 8. 68db1369 | 0 | 3.9 | 6.3 | 4.1 (3) | 12.6 | 8.8 | 26 | 35, 49 | 0 |
| | 1 | 5.5 | 7.5 | 5.7 (3) | 12.1 | 9.5 | 20 | 30, 49 | 0 |
| | 2 | 8.4 | 10.0 | 8.5 (2) | 15.6 | 10.9 | 13 | 34, 51 | 22 |
| | 3 | 6.7 | 8.5 | 7.0 (2) | 15.5 | 9.1 | 33 | 22, 44 | 0 |
| | 4 | 4.2 | 4.3 | 4.3 (0) | 36.6 | 9.0 | 24 | 36, 56 | 0 |

## Where the time goes

This is run 5, the quickest of the three, from `bench/phases/table.py` with links of 0.5 GB/s. It is an eighth of the full size.
The limit for sending is that run's floor: 2.2 s for the median sender, and 5.5 s for the last. No limit was measured for the store. At the 1.8 GB/s that it took in its best second of run 3, a step needs 4.5 s.

### Seconds after the step was due

| Step | Phase | Of | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | Ranks send | 12 | 4.3 | 5.1 | 7.5 | 2.4 |
| 0 | Helpers take in | 8 | 4.8 | 4.9 | 4.9 | 0.0 |
| 0 | Helpers write back | 8 | 8.8 | 9.2 | 9.7 | 0.5 |
| 0 | Shards take in | 4 | 9.1 | 9.3 | 9.3 | 0.0 |
| 0 | Steps are visible | 5 | 9.9 | 10.1 | 10.1 | 0.1 |
| 1 | Ranks send | 12 | 4.1 | 5.0 | 7.8 | 2.7 |
| 1 | Helpers take in | 8 | 4.4 | 4.5 | 4.5 | 0.1 |
| 1 | Helpers write back | 8 | 9.6 | 11.2 | 11.6 | 0.4 |
| 1 | Shards take in | 4 | 9.9 | 10.4 | 10.6 | 0.2 |
| 1 | Steps are visible | 5 | 11.0 | 11.6 | 11.7 | 0.1 |
| 2 | Ranks send | 12 | 5.5 | 6.0 | 6.4 | 0.4 |
| 2 | Helpers take in | 8 | 5.5 | 5.9 | 5.9 | 0.1 |
| 2 | Helpers write back | 7 | 10.6 | 11.1 | 11.2 | 0.1 |
| 2 | Shards take in | 4 | 11.0 | 11.2 | 11.2 | 0.0 |
| 2 | Steps are visible | 5 | 11.6 | 11.9 | 12.0 | 0.1 |
| 3 | Ranks send | 12 | 5.0 | 5.4 | 7.2 | 1.8 |
| 3 | Helpers take in | 8 | 4.9 | 5.1 | 5.2 | 0.1 |
| 3 | Helpers write back | 8 | 11.2 | 12.1 | 12.6 | 0.5 |
| 3 | Shards take in | 4 | 12.0 | 12.3 | 12.5 | 0.2 |
| 3 | Steps are visible | 5 | 12.2 | 12.7 | 12.9 | 0.2 |
| 4 | Ranks send | 12 | 3.7 | 6.5 | 7.1 | 0.7 |
| 4 | Helpers take in | 8 | 5.6 | 5.9 | 6.1 | 0.2 |
| 4 | Helpers write back | 8 | 12.7 | 13.9 | 14.5 | 0.6 |
| 4 | Shards take in | 4 | 12.8 | 14.4 | 15.1 | 0.7 |
| 4 | Steps are visible | 5 | 14.0 | 14.9 | 15.5 | 0.6 |

### Until 90% had finished, in percent

| Step | Phase | Cores: program | Cores: other | Cores: withheld | Cores: idle | Link | Disk | Only waiting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | Ranks send | 26 | 15 | 20 | 40 | 29 | 0 | 19 |
| 0 | Helpers take in | 20 | 30 | 24 | 26 | 63 | 42 | 2 |
| 0 | Helpers write back | 11 | 19 | 21 | 48 | 40 | 15 | 8 |
| 0 | Shards take in | 31 | 23 | 26 | 19 | 64 | 24 | 2 |
| 1 | Ranks send | 19 | 15 | 17 | 49 | 31 | 0 | 19 |
| 1 | Helpers take in | 17 | 30 | 24 | 29 | 57 | 41 | 1 |
| 1 | Helpers write back | 10 | 15 | 20 | 55 | 31 | 11 | 23 |
| 1 | Shards take in | 31 | 23 | 22 | 24 | 58 | 19 | 3 |
| 2 | Ranks send | 14 | 14 | 15 | 56 | 28 | 0 | 22 |
| 2 | Helpers take in | 17 | 28 | 25 | 30 | 61 | 38 | 5 |
| 2 | Helpers write back | 13 | 19 | 21 | 47 | 41 | 12 | 2 |
| 2 | Shards take in | 42 | 25 | 17 | 16 | 59 | 28 | 0 |
| 3 | Ranks send | 15 | 14 | 20 | 51 | 30 | 0 | 22 |
| 3 | Helpers take in | 16 | 29 | 19 | 35 | 56 | 37 | 9 |
| 3 | Helpers write back | 11 | 17 | 22 | 50 | 33 | 11 | 14 |
| 3 | Shards take in | 39 | 23 | 22 | 16 | 55 | 21 | 0 |
| 4 | Ranks send | 11 | 11 | 19 | 59 | 24 | 0 | 36 |
| 4 | Helpers take in | 15 | 26 | 26 | 34 | 47 | 36 | 1 |
| 4 | Helpers write back | 8 | 15 | 22 | 55 | 25 | 10 | 12 |
| 4 | Shards take in | 28 | 19 | 23 | 31 | 39 | 20 | 8 |

### The last machine (and the median one)

| Step | Phase | GB | CPU-s for a GB moved | CPU withheld, % |
| --- | --- | --- | --- | --- |
| 0 | Ranks send | 0.76 (0.76) | 26.1 (10.0) | 33 (31) |
| 0 | Helpers take in | 0.81 (1.12) | 6.9 (6.3) | 47 (32) |
| 0 | Helpers write back | 1.28 (1.31) | 5.8 (6.0) | 49 (36) |
| 0 | Shards take in | 1.19 (2.41) | 7.9 (7.1) | 68 (24) |
| 1 | Ranks send | 0.78 (0.79) | 22.4 (7.7) | 43 (29) |
| 1 | Helpers take in | 1.22 (1.18) | 7.2 (6.7) | 26 (30) |
| 1 | Helpers write back | 0.57 (1.11) | 8.2 (6.4) | 41 (39) |
| 1 | Shards take in | 1.33 (2.07) | 8.4 (8.0) | 64 (27) |
| 2 | Ranks send | 0.81 (0.84) | 21.0 (6.6) | 31 (30) |
| 2 | Helpers take in | 1.39 (1.59) | 6.0 (5.9) | 41 (38) |
| 2 | Helpers write back | 1.89 (1.72) | 5.3 (5.9) | 24 (38) |
| 2 | Shards take in | 1.36 (2.02) | 8.7 (9.2) | 59 (12) |
| 3 | Ranks send | 0.80 (0.83) | 22.2 (7.0) | 37 (32) |
| 3 | Helpers take in | 0.71 (1.51) | 10.5 (6.4) | 53 (26) |
| 3 | Helpers write back | 0.45 (1.33) | 6.9 (6.5) | 46 (37) |
| 3 | Shards take in | 1.46 (2.09) | 8.7 (9.1) | 60 (22) |
| 4 | Ranks send | 0.77 (0.79) | 8.9 (6.3) | 70 (23) |
| 4 | Helpers take in | 0.43 (1.24) | 13.4 (6.8) | 66 (34) |
| 4 | Helpers write back | 1.63 (1.19) | 6.4 (6.7) | 20 (39) |
| 4 | Shards take in | 0.51 (2.37) | 19.4 (9.4) | 60 (32) |

### Requests, in seconds

| Step | Answer: median | 99% | Slowest | Due to saved: median | 99% | Slowest |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 1.00 | 1.02 | 1.24 | 2.90 | 7.01 | 7.48 |
| 1 | 1.00 | 1.02 | 1.34 | 2.40 | 7.03 | 7.78 |
| 2 | 1.00 | 1.01 | 1.46 | 2.76 | 6.13 | 6.41 |
| 3 | 1.00 | 1.03 | 1.70 | 2.65 | 6.78 | 7.22 |
| 4 | 1.00 | 1.03 | 1.15 | 2.26 | 6.59 | 7.14 |

## What stands in the way

- **Starved hosts of helpers.** The helpers' cores are a third idle while they take blocks in, but the worst machine loses half to three quarters of what it wants. A stripe still needs five of eight domains, and each uplink finds the slow ones by itself, anew in each burst, at 0.2 to 0.4 s for each try.
  More domains, as at the full load, should ease that. So might helpers that tell senders of their own delay. Neither was tried.
- **A paused machine is found late.** With the chosen rule, the uplinks still offered it 429 pieces in one burst, and waited 0.28 s for each.
- **The senders' turn runs out.** In two traced bursts with the rule of a half, 232 and 427 turns ended unanswered, and the helpers then moved 0.3 to 0.4 GB of repairs during the burst. A resend may go only to the few domains that its stripe lacks.
- **The last sender** is often not starved by the host's count, but needs two to three times the CPU for a byte: 21 to 26 CPU-s a GB in steps 0 to 3 of run 5, against 7 to 10. The cause was not traced.
- **Uplinks take more CPU than in 68db1369:** 156 to 170 CPU-s a run, against 131 to 145. That was not traced either.
- **The store** takes in most of a step after the burst, and its shards' cores are then only 16 to 31% idle.
