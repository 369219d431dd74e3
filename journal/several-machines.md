# Runs on several machines

[scale-with-turns.md](scale-with-turns.md) has the final figures, and [admission.md](admission.md) tells what the first runs broke and how it was mended. This page
has the rest.

## Twenty VMs, before relays and shared packs

64 helpers on eight 4-core VMs, ranks on six 8-core VMs, three etcd members with 2 cores each, and three MinIO shards with 4. Plain TCP carried 4.6 to
4.8 GB/s in 96 streams. Each row is one verified run of 40 aligned simulations with no IN_DOUBT, at 6b0815b (the 4 KB row at 1b1cc65).

| Ranks | Block | Raw GB/s | Stall, median / worst | Publish lag, median / worst | Files a block |
|--:|--:|--:|--:|--:|--:|
| 8,000 | 8 MiB | 3.3, or 72% of plain TCP | 14.7 / 20.1 s | 1.0 / 3.0 s | 0.24 |
| 16,000 | 1 MiB | 2.3 | 6.1 / 8.5 s | 1.6 / 2.2 s | 0.15 |
| 80,000 | 4 KiB | 0.054 | 5.5 / 6.1 s | 0.5 / 0.9 s | 0.028 |

With the pool idle, 448 helpers drained at once in 8.3 s, bound by etcd's 2 cores a member.

### Faults, with real power loss

One run on the 20 VMs, shortly before 1b1cc65: 16,000 ranks of 1 MiB, eight steps 12 s apart, with 5% of refused blocks retried with other
bytes and 2% of saves resent. Helpers' folders and etcd's data lost their unsynced writes at each power loss. The store's did not.

| Step | Fault | Worst stall, s | IN_DOUBT |
|--:|---|--:|--:|
| 0 | None | 10.8 | 32 |
| 1 | One machine (8 helpers) cut off for 10 s | 16.9 | 51 |
| 2 | None | 6.0 | 2 |
| 3 | Power loss on one machine, back after 3 s | 9.3 | 63 |
| 4 | Power loss on every helper machine and on etcd, back after 4 s | 21.1 | 2,357 |
| 5 | None | 9.1 | 7 |
| 6 | None | 20.4 | 182 |
| 7 | One machine destroyed | 16.5 | 62 |

All 128,000 blocks were saved and all 320 steps published in order. Every cell was within its bound, no refused bytes appeared, and no
answer took over 1.93 s. IN_DOUBT in steps with no fault broke P4. That was the slowest sender taking every grant, which 6b0815b mended: the
same load without faults then had none. The run with faults was not repeated at this size.

## Ten VMs, after relays and shared packs

Helpers had four 6-core VMs, ranks three with 8, and there were two 4-core MinIO shards and one etcd member. Plain TCP carried 2.04 GB/s. Each figure is one run, and the slowest sender was not always the same one.
Every run but m2 was verified in full, and none lost, duplicated or reordered a block or missed a bound.

Each VM's link is a tunnel with one thread for both directions. In b2 it took 99% of a core on a sender and 93% on a helpers' machine, while
over half of the sender's cores were idle. By then that sender's queue had dropped one packet in three since it started. So packets are scarce
there, and a new connection is dear. A helpers' machine moves 1.4 bytes for each raw one, which would explain an intake that stops at 71% of plain TCP.

### Large blocks

| Run | Commit | Load | Helpers | GB/s | Worst stall, s | Worst lag, s | Slowest answer, s | Files a block |
|---|---|---|--:|--:|--:|--:|--:|--:|
| v1 | 12415df | 5 x 800 ranks of 8 MB | 32 | 1.42 | 22.6; 24.1 with a pause | 2.3 | 1.78 | 0.049 |
| v3 | 0ca9135 with d907208 and 76bd12b | The same | 32 | 1.47, or 72% | 21.8 | 2.5 | 1.46 | 0.049 |
| v2 | 75f8ed4 | The same, `encode = "auto"` | 32 | 4.09 | 7.8; 8.4 with a pause | 3.8; 5.3 | 1.47 | 0.055 |
| m1 | 75f8ed4 | 2 x 1,000 of 8 MB | 256 | 1.20 | 13.3 | 3.6 | 1.68 | 0.086 |
| m2 | af8234b | The same | 256 | 1.23 | 13.0 | | 1.51 | |
| h1 | 7a6d738 | 20 x 2,000 of 512 KiB | 32 | 1.16 | 18.0 | 1.3 | 1.15 | 0.026 |

None had an IN_DOUBT. In v2 both stores' machines reached 95% of their CPU, the likely cause of its lag. m1 asks what happens when every one of many helpers grants a
block to the same few senders. We expected commits to drown, and they did not, but 1,107 transfers were given up as slow, 136 shared packs
were given up, and 23% more bytes were written than kept. m2 was not verified, because the next pool wiped its store too soon.

### 80,000 ranks of 128 KiB on 64 helpers, with no fault

That is 26,667 ranks behind each sender's link.

| Run | Code | Worst stall, s | IN_DOUBT | Offers moved |
|---|---|--:|--:|--:|
| b1 | 12415df; two steps 25 s apart, with stragglers | 63.6 | 14,887, and answers of up to 2.9 s | 120,286 |
| b2 | 12415df; one step, as in the rows below | 24.7 | 830 | 39,364 |
| b4 | 0ca9135, and a slow machine is held to one block of any size (76bd12b) | 53.2 | 392 | 551,243 |
| b5 | Also, blocks under 1 MB move only to an idle helper (d907208) | 16.3 | 49 | 1,842 |
| b6 | b5 without 76bd12b | 25.6 | 824 | 5 |
| b7 | b5 with fewer beats (768c511), and a commit gets a new attempt after slow staging (7a6d738) | 14.9 | 2 | 955 |

A congested sender's offers wait at every helper, so every helper took its own queue for a long one and passed it on. Each move was a new
connection on the link that was full already. And the sender's floor of 2 MB was ten such blocks, more than a busy helper works on. Our first guess
was that the sender's cores were the limit, since b1's report showed them at 100%. Still left: two ranks in three time out on their first offer,
because all connect at once. Half the load on half the helpers (b3, 12415df) kept every promise, with a stall of 6.8 s.

### Swings with 40,000 ranks of 128 KiB

Steps are 16 s apart, with stragglers, and views up to 30 s late. Each cell has the worst stall in seconds, and the IN_DOUBT answers.

| Run | 32 helpers | To 128 | To 256 | One killed | One paused too | To 32 | 32 helpers | Slowest answer, s | Worst lag, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| w1, 76bd12b without 0ca9135 | 7.4, 0 | 11.2, 93 | 12.0, 98 | 10.6, 486 | 29.8, 105 | 33.3, 183 | 17.4, 5 | 2.27 | 4.6 |
| w2, 7a6d738 | 5.7, 0 | 6.5, 0 | 6.4, 0 | 9.0, 0 | 10.8, 46 | 14.0, 25 | 7.3, 0 | 1.90 | 3.2 |

In w2 new helpers served within 0.63 s, 224 drained in 4.9 s, and the store got 0.024 files a block. It still misses the targets for IN_DOUBT, for
the stall that a fault or a shrink adds, and for lag. The pause's doubts began with 14 commits in the burst's first second. The shrink had 51,000 refused
connections, as ranks with old views look for a helper that is left. With 1,760 ranks of 4 KB (12415df), 64, 256, 512 and 64 helpers kept every promise:
256 joined within 1.21 s each, and 448 drained in 3.2 s.

### Machine faults

At af8234b, with the swings' load, the worst stall was 7.2 s with no fault, 9.3 with one machine of four cut off, 13.7 with a power loss on one, 22.4 with one on all,
and 23.5 with one destroyed. All 320,000 blocks were saved. An answer of 2.05 s broke P4 and P6. The destroyed machine cost so much because
ranks with old views took second choices on that same machine, and by then bore 5 to 8.6 s of silence from each. A shorter run before it, with 1,760 ranks of
4 KB and no destroyed machine (12415df), kept every promise.

Ranks now pass over the machine of a helper that has just failed them. That was not tried on VMs, and the simulator has only one host name. In network
namespaces, with 4,000 ranks of 4 KB and one machine of four cut off, the worst stall was 7.2 s at af8234b and 1.2 s with this change and 249fa39.

A run in network namespaces with 1 Gbit/s links (7e18361, 40 x 40 ranks of 8 MB, 64 helpers) took in 0.72 GB/s against plain TCP's 0.99. Other jobs kept that
machine at a load of 170 to 450, so its answers of up to 5.9 s, 5 IN_DOUBT and lag of up to 58 s say little.

## Six VMs

At 2714e6e, 12,000 ranks of 128 KiB on one VM sent to 24, 96, 192 and 24 helpers on three. Stalls were 5.8 to 8.3 s, with 3 IN_DOUBT in the shrink. Faults of machines cost
9.8 to 13.8 s, and 21.6 for one block. [final-check.md](final-check.md) has the rest.

## Twenty-one VMs: the full counts

[scale-with-turns.md](scale-with-turns.md) has the hardware. All runs here have 80,000 ranks of 512 KiB, and each is a single run. The VMs slowed by a tenth during the hour.
The builds logged every commit at its helper, each slow round of votes, each slow sync and each late turn of a loop. Every machine's TCP and link counters were read each second.

### Why commits ended in doubt

The first swings (3cbbb61) had 231 IN_DOUBT, all with 512 helpers or in the shrink. From the runs on one machine we expected starved helpers. They were not: no running helper's loop was
250 ms late, and one sync in the run took that long. There were three other causes.

1. **Loss in a burst's first seconds.** Only 30 commits had failed. Most took the helper 15 to 150 ms, but reached it over a second late, as did their hedges. Links dropped 3% of
   all packets, while ranks opened three connections for each block.
2. **Echoes.** After a failed commit the rank staged its block again, at the back of a queue, and answered IN_DOUBT every 0.9 s until its turn came. That was the other 201.
3. **Sixty-four helpers on one link**, each raising its limit to 32 blocks as if the link were its own. Votes from other machines then took 1 to 1.5 s, and those from the same one 2 ms.
   This showed only once the first cause was eased.

These trials had a steady pool of 511, and all but the first were not verified:

| Code | Failed commits, by step | IN_DOUBT | Commits over 250 ms, last step | Worst stall, s |
|---|---|--:|--:|--:|
| 3cbbb61 | 0, 10 | 59 | 3,578 | 19.5 |
| With `TCP_THIN_LINEAR_TIMEOUTS` | 0, 14 | 56 | 3,037 | 21.8 |
| With a failed commit sent again | 0, 13 | 13 | 3,317 | 22.6 |
| With first offers spread over 4 s | 0, 70 | 478 | 5,851 | 19.2 |
| b8260b6: linear timeouts, and later bursts spread | 2, 3, 26 | 152 | 5,030 | 25.6 |
| The same, and 192 blocks shared among a machine's helpers | 6, 0, 0 | 21 | 175 | 22.0 |

Spreading alone cut the dropped packets sevenfold and made things worse, since helpers then raised their limits sooner. We kept it with the shared ceiling (1231d76), spread a first burst too
(053de81), and send a failed commit again (a281b3b). Linear timeouts were a wrong guess, and are gone (ff7ba89).

| Other swings: worst stall in seconds, and IN_DOUBT | 64 | To 256 | To 512 | One killed | One paused | To 64 | 64 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3cbbb61 | 16.9, 0 | 17.7, 0 | 18.9, 56 | 21.0, 51 | 20.8, 49 | 24.0, 75 | 16.2, 0 |
| b5a0332, six senders, of which one collapsed | 15.8, 0 | 16.3, 0 | 62.2, 787 | 89.0, 411 | 69.4, 134 | 41.0, 7 | 15.4, 0 |
| 053de81 | 21.5, 0 | 19.6, 0 | 20.9, 0 | 20.5, 0 | 25.1, 0 | 45.2, 11 | 18.6, 0 |

With 8 MiB blocks, 10,000 ranks and 64 helpers on eight machines took 3.1 to 3.5 GB/s, against 3.8 to 4.25 for plain TCP. Simulations of only 250 such blocks
made 0.18 files a block.

### Still open then

[full-links.md](full-links.md) and [writing-early.md](writing-early.md) took these up.

- **A slow sender collapses under 512 helpers.** It happened on two different VMs, each while its host took 0.3 to 1.1 cores from it. The first carried about 20 GB to deliver 12, and dropped
  10,000 to 37,000 packets a second. The likely cause is that every helper grants each machine at least one block: 256 MB in all, or a second of that link. Transfers are then given
  up as slow and begun again elsewhere. Linear timeouts were on in both runs, and may have fed it. c403efb and ff7ba89 answer these, and have not run on VMs.
- **The shrink.** For 10 s senders moved a quarter of their usual rate or less. They opened 507,000 connections for 80,000 blocks, while 448 drainers wrote their packs through
  the same links, which dropped 522,000 packets. The slowest sender finished as the period ended, and one of its simulations waited out the next burst. The only run with drains spread (b5a0332) was a collapsed one.
- **Answers just over 2 s** came in the shrink at 053de81, and once at b8260b6, each time on one sender whose cores were full as the generator began the next step's digests.
  Making those at low priority was tried in the run that collapsed, so it showed nothing and was not kept.
- **With every helper down**, each sender opened 23,000 refused connections a second.
- **Lag on 512 helpers** was 7.3 s at 3cbbb61. The store stood idle through the first burst, and got its packs during the next, once the stragglers had come.

## 132 and 183 VMs: the full volume

Clusters of 33 to 151 VMs could not be had at first. On 132, at 3bd3f50, plain TCP carried 20.4 GB/s from 48 senders, whose speeds differed by over 2x.

| On 132 VMs | Raw GB/s | Worst stall, s | Worst lag, s | IN_DOUBT | Slowest answer, s |
|---|--:|--:|--:|--:|--:|
| 8 MiB on 64 helpers | 10.9 | 118 | 4.1 | 0 | 1.23 |
| 8 MiB on 512 | 16.4 | | | 794 | 3.24 |
| The swings with 2.5 MiB | | 14.3 to 16.8 | 2.5 to 8.7 | 0 | 1.48 |

The doubts led to [full-links.md](full-links.md), the late answers to a change in [generator.md](generator.md), and the lag to [writing-early.md](writing-early.md).
The next cluster had twice the senders with half the cores, and they were then even. [scale-with-turns.md](scale-with-turns.md) has its runs. One is left out there: its faults were timed
wrongly and came between the bursts, so it tested little, though it verified.

The runs were repeated on another 183 VMs after [spread-bursts.md](spread-bursts.md). They were slower, so we ran ec468f2 there too: 28.0 and 28.6 s a step with 5 MiB on 64 helpers, against 27.9 and 29.2. No such
comparison was made for `auto`, which fell from 30 GB/s to 21. One starved sender took 117 s for its first step, most likely because it got only its share of each later burst. That was not traced.

## Seen and left

- **etcd's work in a resize grows with the square of the pool**, since every helper watches every key. 448 joins cost 24 CPU-s and 448 drains 18.
  Relaying the watch through a few helpers would remove that. [membership-at-scale.md](membership-at-scale.md) has since done so.
- **A new helper took up to 7.6 s to serve** when 448 started at once, against a target of 2 s, for the same reason.
- **MinIO spent 7.7 CPU-s for each GB stored**, which is 1.0 for each raw GB and less than the helpers' 1.4 on these VMs. Size the store's cores too.
