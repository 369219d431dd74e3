# The last check against the promises

An independent check, from the project's requirements and the manual. Its ranks, reader and checker share no code with the product or with
`tests/faults/history`. On one machine it uses `tests/faults/rig` to start processes and cut links.

## Method

The checker in `tests/faults/history` is sound for what it sends, but that is one float32 field with an absolute bound, fixed
boxes, `send` alone and a folder store. So this check has six runs at once:

| Run | Ranks | What it adds |
|---|---|---|
| big | 6 | Two fields: one with a fill value, and a lossless float64 one in every second step. Steps 100, 150... |
| quick | 8 | A pointwise bound, compressed by the rank |
| put | 4 | `put` and `flush`, a range-relative bound, the `small` codec |
| twin | 3 x 2 | Two connections race with different bytes for every block |
| late | 5 | A straggler, so that faults meet open steps |
| once | 5 | A missing block, and no retries: `salvage` must hold every saved block and no refused one |

Boxes change with each step, and blocks have NaN, Inf and zero. Every other run retries each refused block with new bytes, and
some resend old blocks. Each answer is recorded, and each listing and step as a reader first sees it. The checker compares
every cell with the acknowledged bytes, and each analysis with NumPy's. It rejected a record with forged bytes, answers and times.

| Scenario | Faults, drawn by a seed and begun during a burst, on 7 to 10 helpers and 3 etcd members |
|---|---|
| One helper | A ledger member is killed, wiped, paused, stuttering, cut off one way, both ways or from its peers, or killed as it drains, often during a resize |
| Many | All helpers and etcd killed; a ledger's members killed; most helpers paused; a split; etcd without a quorum, or the store's folder moved away, while a helper is killed; the whole pool drained |

## On one machine, at `3ae47d5`

The load average was up to 32, on 32 cores.

| Scenario | Runs | Faults | Steps | Cells | BUSY | IN_DOUBT | Slowest answer | Breaches |
|---|---|---|---|---|---|---|---|---|
| One helper | 3 | 77 | 7,102 | 353 million | 0 | 0 | 0.62 s | None |
| Many | 2 | 29 | 3,947 | 196 million | 507 | 28 | 1.90 s | None |
| Many | 1 | | | | | | | The first below, which ended the run |

1. **A store's folder that was moved away was made anew** by a write that had just checked for it. The pool took the new folder
   for its store and published there. With the real one back, those steps were missing from it (P1, P3).
2. **A helper that started while the folder was away made it anew** too. The others then stored an acknowledged block there and
   dropped their copies. With the real folder back, `status` reported the block as lost (P1).

Also checked, and true: a deleted step is not published again, a damaged pack raises `Corrupt`, and a run of 2,000 blocks a step
may have 262 steps open.

## Again, at `e67d80b`

Both losses were fixed in `c7e8255`. A helper that starts while the folder is away, or is a bare mount point, now makes nothing
and waits, and the block reads back. The scenarios were repeated with new seeds, for 90 s each, at a load average of up to 76.

| Scenario | Faults | Steps | Cells | BUSY | IN_DOUBT | Slowest answer | Breaches |
|---|---|---|---|---|---|---|---|
| One helper | 15 | 1,580 | 78 million | 0 | 0 | 0.83 s | None |
| Many | 11 | 1,580 | 78 million | 315 | 28 | 1.91 s | None |
| The store moved away, and a helper killed or restarted | 8 | 1,580 | 78 million | 0 | 53 | 1.91 s | None |

Those 53 were all resends of blocks that were already saved.

One wrong answer was found at that commit. **A listing came back empty if the store returned in the middle of it** (P3): the lookup
failed while the folder was away, and the marker was checked only after it was back. With the folder moved out and in every 0.1 s for
5 s, a reader in a tight loop got no steps, instead of two or an error, in 2 of 234,268 calls. Nothing in the store was changed.

## On several machines, at `e67d80b`

Eight virtual machines: three with etcd, one with MinIO, three with three helpers each, and one with the ranks and the reader.
The client library was from a slightly older build. The six runs lasted 100 s, and `big` had 12 ranks and 50 MB a step.
A power loss dropped the unsynced writes of helpers and etcd. The store and the ranks kept their power. This was one trial, with no resize.

| Fault, in this order | BUSY | IN_DOUBT | Slowest answer |
|---|---|---|---|
| One helper killed for 4 s, then another | 0 | 0 | 0.37 s |
| One helper machine cut off for 12 s | 1 | 0 | 0.98 s |
| One helper machine without power for 8 s | 0 | 0 | 0.48 s |
| All helper and etcd machines without power for 8 s | 309 | 0 | 1.15 s |

There was no breach in 12,887 acknowledgements, 1,721 steps, 1,594 salvaged blocks and 852 million cells. P4's ban on IN_DOUBT and P6
were applied to all but the last fault, and the longest wait for a block was then 1.03 s. The checker rejected a forged copy of the record.

## The fix of the empty listing, at `71c71d9`

The fix is `ee9db9e`. With the folder moved out and in every 1 ms, and then every 0.1 s, a reader that was already open got the right steps
or `Unavailable` in all 663,826 calls. The one-helper scenario, with a new seed, for 45 s at a load average of up to 83, had 9 faults,
792 steps and 39 million cells, with no BUSY, IN_DOUBT or breach. Its slowest answer took 0.61 s.

Reading that commit suggested three more races of the same kind, and each was reproduced. The last two were shown by calling the store
directly while its folder was exchanged with an empty one, as a bare mount point would be, and not through a pool.

1. **A reader that is opened just as the folder goes away sees an empty store** (P3). It finds the folder but not the marker, and takes it
   for a new store. It listed no simulations in 2 of 316,647 openings with a move every 0.1 s, and in 48 of 176,514 with one every 1 ms.
2. **A write can succeed and be missing from the store** (P1). The marker is checked by path before and after, so an outage that begins and
   ends within one write leaves the file in the bare folder. Of successful creates, 764 of 2,408 were missing with exchanges in a tight
   loop, 1 of 1,320 with one every 1 ms, and none of 1,800 with one every 50 ms.
3. **A removal can succeed and leave the file**, if the store returns before the marker is checked: 11 of 60, with an exchange every 1 ms.

## The fix of those three, at `7144a2f`

The reproducers were run again. Both scenarios ran side by side, with new seeds, for 45 s at a load average of up to 7.

| Scenario | Faults | Steps | Cells | BUSY | IN_DOUBT | Slowest answer | Breaches |
|---|---|---|---|---|---|---|---|
| One helper | 8 | 792 | 39 million | 0 | 0 | 0.61 s | None |
| Many | 5 | 792 | 39 million | 91 | 16 | 1.90 s | None |

1. **The reader's race is fixed for a folder that moves.** With a move every 1 ms, all 370,337 openings gave the right list or an error.
   Of the errors, 174 were `Invalid`, and 35 of those wrongly said "it is not a folder". A reader that is opened on a bare mount point
   still lists no simulations, with no error: it asks for no marker, so that a copy of one simulation opens.
2. **The write's race is fixed.** None of 4,001 successful creates was missing, with exchanges in a tight loop, every 1 ms and every 10 ms.
3. **The removal's race is fixed only while the bare folder is empty.** Then none of 841 successful removals left its file, with exchanges
   in a tight loop. When the bare folder kept what the interrupted writes had put there, 24 of 616 did, and none of 23 at the slower rates.
   The code suggests why: a removal that succeeds is not checked against the marker, so it can take the stray copy instead.
   This was shown by calling the store directly, and not through a pool.

## After the release, at `b99b1fb`

An independent check of P1 to P6, aimed at what had changed since 0.1.0. It used the ranks, reader and checker of `tests/faults/history`, with new
scenarios. For `tidepool generate`, that checker read the answers and times, and the cells were left to `tidepool verify`. It was all on one machine,
whose load average was 40 or more. No fault was aimed at a ledger's wait for a lull, though drains fell in bursts.

| Scenario | Run | Found |
|---|---|---|
| Six pools of 5 to 20 helpers for 70 s, with a run of 2,000 to 20,000 blocks open beside five small ones. One of those had the Python package of 0.1.0, and in one pool so had the generator | 62 faults, each with a join and a drain: kill, wipe, old disk, pause, stutter, cut, slow or failing files. Victims were ledger members, the oldest helpers or any | No breach of P1 to P5. The small runs waited at most 1.7 s. See below for P6 |
| A commit is put off, and retried with the same values, others, two threads, after another process, or never | At once, after 23 s and 105 s, and after every helper was replaced or restarted, or a disk lost | No breach |
| The same, after both holders are lost | | **The first below** |
| Bursts of 2,000 to 4,000 blocks of 4 KB on 5 and 10 helpers, one fault in each | Pause, stutter, cuts, kill, a pause with a drain, slow syncs | **The second below.** Otherwise no block waited over 1.23 s |
| A shared pack's writer or a sender is killed, wiped or paused before the pack is named, as a step is published or eight helpers drain | 24 cases, half with another disk lost afterwards | No breach |
| Small holders on 12 helpers | Nine disks lost at once after 103 s; nine in turn; all killed and one wiped | No breach |
| A pool folder and store of 0.1.0, with open steps | Stopped or killed, then started by this version | No breach. Both versions' `verify` pass |
| Three pools on one store | Two race for a run after each of four `down`s; then a kill and `adopt` | One won each time, with the saved blocks |

1. **A block was acknowledged with no copy anywhere** (P1). A put-off commit kept its STAGED for ever. When both holders had been lost since, a retry on the
   healthy pool was SAVED without sending a byte, and the step was never published. Since `d3b8494` a retry after 2 s sends the block again.
2. **One slow disk held up about 280 blocks for as long as it was slow** (P6). In a large burst each record waited for that disk or for a hedge of 0.5 s,
   32 at a time. Small blocks moved only to an idle helper, and a small run kept every helper from being idle.

| Longest wait in seconds, with one helper's syncs delayed for 3 s by | 0.1 s | 0.2 s | 0.3 s | 0.45 s | For ever |
|---|---|---|---|---|---|
| 0.1.0 | 0.53 | 0.42 | 0.61 | 0.40 | 1.55 |
| `d3b8494` | 2.86 | 1.44 | 3.00 | 1.86 | 3.06 |

Those are single bursts of 4,000 blocks on 10 helpers. With 0.45 s, four other bursts all waited 3.0 s.

In the six pools' first seconds, at a load average of over 110, 749 of the generators' blocks waited 2.0 to 2.3 s. Of those, 546 were in a first burst that began
before any fault, and 203 were ranks of 0.1.0 with a helper paused. With three pools at a load of 42, the same pause cost such ranks at most 0.51 s.
The checker also reported BUSY for blocks that another connection had saved, which P4 allows.

| Test that had been changed | As strict as before? |
|---|---|
| The generator begins 32 calls in a turn | No. Waiting moved from an answer's time, which fails a run, to the stall, which the swings did not check. They do since `9006983` |
| The swings give ranks and pool their own cores | The assertions are, but the ranks cannot be starved by the pool. Compare only runs that are pinned alike |
| The block limit's test | No. From a first limit of 4, any factor from 0.5 to 0.74 passed. It checks exact values since `444f0b3` |

### Again, at `923f1f0`

That commit fixes the second breach. Each of the five slow disks, twice, held no block for over 0.61 s. Three of the pools ran again for 45 s with new
seeds, at a load average of 50, and with BUSY allowed after another connection's save. In 26 faults there was no breach, and the longest wait was 1.11 s.

## The last check, at `2714e6e`

An independent check of P1 to P6, as `docs/promises.md` states them. **It found no breach of P1, P2, P3 or P5. It found rare breaches of P6 and P4, which stand at this commit.**

### On one machine

It used the ranks, reader and checker of `tests/faults/history`, with new scenarios and seeds drawn at random. Each was run once. Five pools of 6 to 20 helpers ran side by side for
about 70 s, at a load average of up to 14. Each had five small runs: one with a straggler, one with two senders for every block, and one with the Python package of 0.1.0. Beside
them, `tidepool generate` sent 2,000 to 4,000 blocks every 4 s, or a run of 20,000 blocks stood open; one pool of the slow links had only 200. The generator's answers and times went to that checker, and its cells to `tidepool verify`.

| Scenario | Commit | Seeds | Faults | Blocks | Slowest answer | Longest wait | Breaches |
|---|---|---|--:|--:|--:|--:|---|
| One helper in a burst, while up to two join and two drain: killed, paused, stuttering, cut off, a slow link, slow or failing files, an old or empty disk | `4a0330f` | 281231 to 281234 | 43 | 181,672 | 1.15 s | 2.02 s | **P6:** 4 blocks |
| The same | `2714e6e` | 566501 to 566504 | 42 | 181,991 | 1.25 s | 1.88 s | None |
| One helper's link at 1 to 30 Mbit/s for 3.8 s of a burst | `2714e6e` | 144981 to 144985 | 40 | 247,878 | 1.15 s | 2.24 s | **P6:** 22 blocks |
| Many: all helpers and etcd killed, a domain wiped, a ledger's members killed, most paused, etcd down, the pool tripled and shrunk. P6 and the ban on IN_DOUBT do not apply | Both | 281235, 566505 | 22 | 82,611 | 1.90 s | 6.3 s | None |
| `simulate`, without and with `--crowded` | `2714e6e` | 20,000 from 1649507 | | | | 2.38 s | **P6:** 1 and 2 seeds |

### On six VMs

[several-machines.md](several-machines.md#six-vms) has the figures. `tidepool verify` checked every cell. The checker of `tests/faults/history` also read the answers and times of the second run.

| Run | Blocks | Breaches |
|---|--:|---|
| 24, 96, 192 and 24 helpers, with a kill and a pause | 84,000 | **P4:** 3 IN_DOUBT |
| A machine cut off, power loss on one, then on all helpers and etcd, and a machine destroyed. IN_DOUBT is allowed | 96,000 | None. The slowest answer took 1.95 s |
| Blocks of 8 MB, with a pause | 1,600 | None |

### Found

1. **One helper on a slow link holds a few blocks of a large burst for over 2 s** (P6). It happened twice, both times with 8 helpers, 3,000 blocks of 4 KB, and two helpers joining and two draining.
   At 4 Mbit/s, a block was told to wait for 0.9 s, and its next attempt stayed with that helper and bore 1.1 s of silence. At 10 Mbit/s, blocks queued at it for two attempts.
   Slow links with no resize cost up to 1.78 s. `tidepool verify` reports P6 as kept for both records, since it checks stalls only with `--max-stall`.
2. **Three simulated runs in 40,000 break P6 too**, one of them without `--crowded`. `docs/simulation.md` has their seeds. Their traces were not read.
3. **A shrink from 192 helpers to 24 gave 3 IN_DOUBT with no faulty helper** (P4), with views up to 30 s late. All were saved on a retry. The helpers' machines peaked at about 84% of their CPU.
4. After a power loss on one machine, one block waited 11 s for a helper there, though the machine was back after 3 s. It then met the next fault, and took 21.6 s in all.
   P6 does not cover the loss of eight helpers.

### Not run

Ten VMs could not be had, so the earlier runs on ten were not repeated like for like, and neither was the full volume. The store's machine and the ranks' never lost power, and etcd had one member.
The store's faults, access control, salvage and the other kinds of bound were left to the test suite and the earlier checks.

## After the work on crowds, from `47046d3` to `08c5f14`

An independent check of P1 to P6, aimed at what had changed since `f4dfb3d`. **At `08c5f14` it found no breach of P1, P2, P3 or P5. The last two findings below, of P4 and P6, stand.**

### On one machine

The method and the five small runs were those of the check before, with new seeds. Each seed was run once, at a load average of up to 53. Half of the refused blocks were retried with other bytes.

| Scenario | Commits | Faults | Longest wait | Found |
|---|---|--:|--:|---|
| One helper in a burst, during a resize | `47046d3`, `b38c592`, `f83df11`, `7f44447`, `08c5f14` | 139 | 1.76 s | Nothing |
| Many helpers, and etcd | The same | 30 | 6.6 s | Nothing |
| A slow link or disk, a stutter or a pause. Blocks of 4 KB to 8 MB; 3 to 72 helpers, or 128 on one address | `47046d3`, `08c5f14` | 100 | 1.90 s | Nothing |
| The slow links that broke P6 before | `b38c592` | 40 | 1.71 s | Nothing |
| A sending machine at 200 Mbit/s in a pool of 80, with a pause | `47046d3` | 1 | 0.16 s elsewhere | Its bursts took 15 to 25 s, where its link needs 10.5 |
| Of three helpers, one's disk hangs for 22 s, then one is paused and one killed, under 104,000 blocks | `47046d3` | 3 | 1.94 s in small runs | Nothing. It does not show that a limit on calls was reached |
| A commit has no answer, and is retried with the same or other bytes after its holders are lost, drained or restarted | All five | 18 cases each | | 1 |
| A small run's first step beside 40 large, idle ones | All five | 1 each | 3.45 s | 2 |
| Bursts of 2 to 4 s, with 8,000 to 32,000 blocks, and one slow or paused helper | `a657ff0`, `b38c592`, `7f44447` | 30 | 2.36 s in small runs | 3 and 5 |

### On 11 VMs

One had etcd, one the store, four the helpers and five the ranks. `tidepool verify` checked every cell, and the checker of `tests/faults/history` also read the answers of the last two rows.
Every block was saved and published. The store's machine and the ranks' never lost power. The swings were not run after `b38c592`.

| Run | Commit | Blocks | IN_DOUBT | Slowest answer |
|---|---|--:|--:|--:|
| 80,000 ranks of 128 KiB; 64, 256, 512 and 64 helpers, with a kill and a pause | `47046d3` | 560,000 | **1,467** | **2.19 s** |
| The same, and then with 4 KB: see [scale-with-turns.md](scale-with-turns.md#few-machines) | `b38c592` | 560,000 each | **1,727 and 9,453** | 1.99 s |
| 32 helpers: a machine cut off, power loss on one, then on all helpers and etcd, and a machine destroyed. IN_DOUBT is allowed | `47046d3` | 320,000 | 2,841 | **2.0004 s**, once, with all down |
| The same | `f83df11` | 256,000 | 4,397 | 1.90 s |

### Found

1. **A second commit acknowledged blocks that had no copy** (P1), when both holders had been destroyed since the first. `2714e6e` passed that case. Fixed in `29ef747`.
2. **A small run's first step was put off for up to 2.95 s on an idle pool**, since large runs were open. Fixed in `c3763db`: it now takes 0.06 s.
3. **One slow disk held one block of a small run for 2.36 s** (P6), with other bytes on each retry. `f83df11` addresses it. It was seen once, and an aimed run before the fix reached only 1.95 s, so its absence since proves little.
4. **Every run of the swings had IN_DOUBT with at most one faulty helper** (P4), on full links. None was in a steady step of 64 helpers. `64ac047` shortened the shrink's worst stall from 47 to 42 s, and left its doubts as they were.
5. **One helper's slow link added about 2 s to a burst of 32,000 blocks on 8 helpers** (P6). The worst wait was 5.64 s against 3.28 to 3.70 s in steady steps, and at `a657ff0` 5.67 s against 3.25 to 4.53 s.
   In the first, a third of the blocks waited over 4.7 s, some in healthy helpers' queues. The cause was not traced, and another pool shared the machine. Two other slow links in such bursts added less.

`tools/swings.py` now compares stalls with the better of its first and last steps. On any one report that is at least as strict as the first alone. But ranks may put off their calls
in both, which raises the limit; `4938d31` adds a last step that does not follow the shrink.

## After the rules for full links, from `34f1ec3` to `23b2828`

An independent check of P1 to P6, aimed at what had changed since `3bd3f50`. **At `23b2828` it found no breach. P6 held by only 0.02 s in the case of finding 5.**

Its ranks and checker were new, and share no code with `tidepool verify` or `tests/faults/history`. They use the C interface and the reader, with one float32 field and an absolute bound. Usually 30% of refused
blocks were retried with other bytes, and 2% of saves were followed by a resend. Every cell was compared. The checker rejected 15 forged records, a damaged pack and a deleted step.

### On one machine

Pools had 3 to 96 helpers, and up to 1,900 blocks a step of 4 KB to 8 MiB. Most were made crowded by an open run of 2,000 to 30,000 blocks, and some had links capped so that bursts queued for up to 4 s. One helper at a time was killed,
paused, stuttering, cut off, given a slow, lossy or delayed link or a slow disk, or restarted with the same, an old or an empty disk. Many faults met a resize, up to a drain of 80 of 96. Ranks and helpers of `3bd3f50` were mixed in, both ways.

"Added" is the worst wait during a fault, less the median worst wait of that run's steps without one, or less that of the same resize without one. Up to seven pools ran side by side.

| Commit | Runs | Faults | Blocks | IN_DOUBT | Slowest answer | Most added | Found |
|---|--:|--:|--:|--:|--:|--:|---|
| `34f1ec3` | 25 | 140 | 638,836 | 0 | 1.15 s | 2.62 s | **P6:** 1 and 2 |
| `5f6f027` | 23 | 130 | 628,572 | 0 | 1.34 s | 3.26 s | **P6:** 3, 4 and 5 |
| `447ac2b` | 9 | 50 | 200,816 | 0 | 1.38 s | 1.64 s | Nothing. The scenario of 5 was not run |
| `23b2828` | 40 | 222 | 1,009,346 | 0 | 1.42 s | 1.98 s | Nothing |

Two drains with a kill are left out of "most added", since their runs had no drain to compare with. They took 2.95 s at `34f1ec3` and 2.19 s at `23b2828`, in the queues of healthy drainers: see 6. Repeated beside the same drain
without a fault, a kill added 0 to 1.8 s, which is within the random turns that drainers take.

### On 12 VMs, at `23b2828`

Three had etcd, one the store, three the ranks, and five, then four, the helpers. In each run one helpers' machine was cut off for 13 s, one lost power for 9 s, all helpers' and etcd machines lost power, and one was destroyed.
Blocks had 4 KB to 8 MiB. Beside them `tidepool generate` sent 57,600 and 200,000 blocks, which `tidepool verify` passed. Each was one trial, with no resize. The store's machine and the ranks' kept their power.

| Helpers | Blocks | Slowest answer | Longest wait: no fault (median), one machine, all | IN_DOUBT | Breaches |
|---|--:|--:|---|---|---|
| 5, one on each machine | 34,272 | 1.90 s | 0.40, 1.28 and 11.1 s | 4, with all down | None |
| 72, 18 on each, so that P6 and the ban on IN_DOUBT do not apply | 21,420 | 1.92 s | 1.26, 4.27 and 15.8 s | 227, with all down | None |

In the second run the generator had 10,810 IN_DOUBT with all down, and one each at the cut and the destruction, after which a block waited 10.1 s.

### Found

1. **One slow helper made ranks put off each step further** (P6). Time at that helper counted as a queue, and the next step met it again: 2.63 s against 0.09 s, where `3bd3f50` had 1.23 s. Fixed in `cbaf987`.
2. **The waits of a rank's concurrent blocks were summed** (P6). With six blocks a rank, one slow disk gave 3.43 s, after the disk was well again. `cbaf987` fixed that for a pool without queues.
3. **The sum remained where the pool did queue** (P6): 4.93 s with no fault and 5.37 s with a paused helper, where `3bd3f50` had 1.9 and 2.51 s. Fixed in `447ac2b`.
4. **A retry with other bytes made one fault count as two**, so the block backed off (P6): 4.47 s against 1.21 s. Fixed in `447ac2b`.
5. **A helper whose link gained 200 to 400 ms each way, in a burst of 2.6 s, kept its queue after the others were idle** (P6). That added over 2 s in 7 of 14 faults at `3bd3f50`, and in 1 of 16 at `5f6f027` (2.29 s).
   At `23b2828` it added at most 1.98 s in 16, so it may still pass 2 s now and then.
6. While a large run is open in a pool of over 64, a large drain holds blocks for seconds even with no fault: 2.84 s from 72 helpers to 8, for a run of 8 ranks. That breaks no promise. Since `06a6576` small runs pass.

Salvage, access control, faults of the store and the other kinds of bound were not checked again.

## After turns and the two soundings, from `cb886d5` to `5fdb610`

An independent check of P1 to P6, aimed at what had changed since `ec468f2`. **At `5fdb610` it found no breach of P1 to P5. One faulty helper still added over 2 s in two cases, 7 and 9 below.**
`docs/promises.md` excludes 7. It excludes 9 if the cause is overload, which is likely and was not proved.

The ranks and checker were those of the check before, and rejected 15 kinds of forgery in a local record and in both from the VMs. Turns hide a fault's cost, so the runs aimed at them were each compared, step by step, with the same run
without the fault. That counts turns as stall, which `docs/promises.md` no longer does. In many of those runs only 400 or 800 of 20,000 to 30,000 declared ranks sent, and nothing was published.

### On one machine

Pools had 3 to 72 helpers, up to 24 on an address. Blocks had 256 bytes to 8 MiB, with odd sizes from 192 KiB in all three encode modes, and some had two senders at once. Ranks and helpers of `ec468f2` were mixed in, both ways.
One helper at a time was killed, restarted, paused, cut off from ranks, peers or etcd, or given a slow link or disk, often during a resize. Every published cell was compared. `tidepool verify` checked the blocks of `tidepool generate`.

| Commit | Runs | Faults | Blocks: own, generated | IN_DOUBT | Slowest answer | Found |
|---|--:|--:|---|--:|--:|---|
| `cb886d5` | 48 | 95 | 293,456 and 1,404,000 | 0 | 1.27 s | **P6:** 1 to 5 |
| `b6ea733` | 40 | 21 | 114,880 | 0 | 1.03 s | **P6:** 4, 6 and 7 |
| `0d23881` | 7 | 24 | 94,778 and 112,000 | 0 | 1.15 s | **P6:** 6 |
| `0cbda7f` | 57 | 144 | 306,698 and 1,292,000 | 0 | 1.18 s | **P6:** 7 and 8 |
| `5fdb610` | 55 | 130 | 250,782 and 1,292,000 | 0 | 1.23 s | **P6:** 7 and 9. No other fault added over 1.36 s |

The table leaves out 18 runs in which the machine ran out of process ids, six of a scenario whose slow link hit two helpers (it added 2.21 s), and the runs of 9 at a load average of 77 or more.

### On 12 VMs, at `5fdb610`

Four had the helpers, four the ranks, one the store and three etcd. In each run a ledger member was killed and another paused, a helpers' machine was cut off, one lost power, and then all helpers' and etcd machines did.
Each was one trial, with no resize. Ranks took turns, and blocks had 4 KB to 8 MiB. **There was no breach.**

| Helpers | Blocks: own, generated | Slowest answer | Longest wait: no fault, one helper, one machine, all | IN_DOUBT |
|---|---|--:|---|---|
| 72, 18 on each machine | 12,580 and 272,000 | 1.93 s | 2.6, 2.6, 3.4 and 21.4 s | 2 as the machine was cut off, and 2,657 with all down |
| 4, one on each | 11,776 and 160,000 | 1.92 s | 1.6, 2.5, 2.5 and 15.2 s | 831, with all down |

### Found

All are of P6. The times are a step's worst wait with the fault, and without it.

| | Case | Times | Now |
|---|---|---|---|
| 1 | After a growth, each restart or long pause made a newer view, so ranks never counted the new machines | 5.08 and 1.42 s | Fixed in `b6ea733` |
| 2 | One machine drained and a lone helper died, which counted as many lost, so ranks took a second turn | 6.30 and 2.35 s | Fixed in `b6ea733` |
| 3 | Ranks whose own helper was slow, cut off or restarted never heard that their burst was small | 6.89 and 0.14 s | Fixed in `b6ea733` |
| 4 | A helper that was cut off from etcd kept its ranks from hearing of a growth | 5.58 and 1.42 s | Fixed in `0d23881` |
| 5 | A dead helper that was alone on its machine lengthened the span | 8.69 and 5.79 s | Fixed in `b6ea733` |
| 6 | A fault delayed a rank's fetch of the view past its next commit, which cost one more step of the old span | 4.93 and 1.79 s | Fixed in `0cbda7f` |
| 7 | The second machine's only helper is paused as it is told to drain, so turns go on that would end on one machine | 5.79 and 0.52 s | **Stands**, and is documented |
| 8 | A retry with other bytes used up a healthy helper's budget. The next helper was paused, so the block backed off | 5.83 and 1.2 s | Addressed in `5fdb610`. It was seen for one block, and not in 20 more pauses before the fix, so its absence since proves little |
| 9 | One of three helpers was killed under 24,240 ranks, and the other two fell behind for the rest of the run | 12.8 and 4.9 s; for the generator 22.4 and 8.8 s | **Stands** |

In 9 the load average was 24, and each of the two had up to 12,700 offers waiting. The same scenario added 1.3 s for the generator at `0cbda7f`. At load averages of 77 to 105 it had answers after 2 s, and above 90 also IN_DOUBT,
but so had runs with no fault, one of them of `ec468f2`. It was not repeated on a quiet machine at `5fdb610`.

Near misses: at `0cbda7f` a drain from 72 helpers to 8 took 3.29 s with a helper cut off, and 1.07 and 1.41 s without. Drainers hold blocks for random times, which P6 excludes. It was not run again. A link that gained 0.4 s each way in a long queue added 1.76 s at `cb886d5`.
With no fault, ranks kept their first guess at the span for ever on helpers of `ec468f2`, until `b6ea733`.

Not covered: pools of over 72 helpers, a resize on the VMs, power loss on the store's or the ranks' machines, salvage, access control, faults of the store and the other kinds of bound. Bad values in the new fields were checked only by reading the code.

After this check, fbbaf8e changed one line of the ranks' first guess at a span, and the check was not repeated. The code's author ran 9 once at that commit, at a load average of 5. With the helper dead, the worst wait was 4.89 s,
against 4.86 to 4.96 without a fault at `0cbda7f`, and at most 0.09 s of it came after a rank's turn. That points to overload.
