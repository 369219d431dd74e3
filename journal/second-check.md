# A second check against the promises

An independent check of uplinks, parity and idle runs, on one machine with 32 cores. [The first](final-check.md) came before them. Its ranks,
reader and checker use only the Python package and the `tidepool` program. Slow and failing disks come from `tests/faults/rig/io_shim.c`.

## What was checked

| Promise | A breach is |
|---|---|
| P1, P5 | A saved block that is neither published nor salvaged; a complete step that is not published; a `scale` or `down` that fails |
| P2 | A cell outside the bound of the acknowledged bytes; a count, minimum, maximum or mean of other values; a step that is visible early, or changes |
| P3 | A listing with a gap, or shorter than the last |
| P4 | An answer after 2 s; BUSY after a commit; refused bytes in a result; IN_DOUBT with one fault; a resend that gets the wrong answer |
| P6 | With one fault, a stall of over 2 s. Steps are also compared with a control begun without that helper |

A drill lasts 24 s, usually on 8 helpers. Its usual load has 15 runs, in all three encode modes, with shared and private uplinks and blocks of 4 KB to 4 MB.
Some use `put`, some have a straggler until the faults are over, and two never get their last block and are salvaged. Half of the refused blocks are retried
with other bytes. Other loads have 192 ranks in a run, blocks of 32 MB, or bursts of 1 GB. Most pools were in memory, and 27 on a disk.

| Of | Faults |
|---|---|
| A helper | Killed; paused, also for good; stuttering; a lost, old, corrupt, slow, hung or failing disk; a slow or deaf link; a hung mount of the store |
| Senders | Uplinks killed or paused; ranks paused |
| The pool | Resizes between 3 and 16; drains; a domain of three destroyed; everything killed, also with a disk lost; `down` and `up`; random mixtures |
| Services | etcd paused and killed; a folder store moved away, or MinIO killed or paused, during drains, restarts and losses; staging space full |
| Age | 3,000 finished runs and 20 abandoned ones first; one process with 2,000 or 5,000 idle runs |

The checker reported a forged record, and the losses when four disks were destroyed at once. Power loss and real networks are not in this check.

## From 45fb60d, with parity switched on, to 78b8328

Of 105 drills, 97 found nothing and 8 found the first fault below. Two more were void through mistakes in the checker's own scripts. In all, over 210,000 blocks were compared cell by cell,
helpers held over 27,000 stripes, and they rebuilt about 6,000 records. The load average was 27 to 87. No control broke P4.

No single fault lost a block, caused an IN_DOUBT or made a step stall for 2 s. The most that a fault added to a step of its control:

| Fault | Added | Fault | Added |
|---|--:|---|--:|
| Killed, or its disk lost | 0.13 s | A slow or deaf link | 0.61 s |
| Paused for good | 0.62 s | A hung disk | 0.62 s |
| Paused during resizes | 0.45 s | An uplink killed or paused | 0.57 s |

Both of these were open at 78b8328:

1. **While the store is down, a record that has lost a copy can stay on one disk for over 30 s.** A second lost disk then destroyed acknowledged blocks,
   small mirrored ones too. That is more than P1's one fault, but the protocol says that such a record is copied. It happened in all seven drills with MinIO dead or paused and two
   disks lost, 10 or 30 s apart, and in one with a folder. From the code, `WriteBack::see_to` copies a step's records only once that step has had a writer's turn, and the turns go to slow
   failures and to awaited steps. Lighter loads on a folder passed.
2. **Closing a connection with 5,000 idle runs breaks P4 for other runs, with no fault.** `close` brings them all back at once. In three of three trials, two unrelated runs got IN_DOUBT and
   stalled for 4.3 to 6.4 s, and in at least two, helpers lost their leases. With 2,000 runs the stall was 1.95 s. A profile shows that every waiter in `Opener` wakes at each change of any run.

## Upgrading from e6803db

The old pool had seven runs, in every encode mode, with published, half-built and waiting steps. It was stopped with `down`, killed, or had only its helpers killed. The new version
then gave the right answers to resends, published every step within the bound, and salvaged the run that was not resumed. So it did when the new `down` stopped an old pool that followed its load.

## The README and the manual

At c21d17b, `./run demo` in a clean clone kept every promise, and the README's first simulation ran as written. Debian's packages were installed already.
The manual had a few sentences from before uplinks and parity, and the journal named a tag that a clone lacks; 494d5fe mends them.
[simulation.md](../docs/simulation.md#results) records a seed of `--hog` that breaks P6 by 0.23 s.

## Repeated at f9f8068 and e8df2c4

A further independent check, with the same recorder and limits, and new drills for a MinIO that hangs. Both faults above had been mended:

1. In f9f8068 a task of its own copies lone records while the store fails or hangs, instead of waiting for a writer's turn, and the rebuilder leaves a slow store alone for a while.
   The five drills that repeat the fault now lost nothing.
2. In 49e88a1 a change wakes only the opens that wait for its run. Closing 5,000 idle runs now stalled others for 0.17 s, and sending to them all for 0.28 s. That commit adds no test.

### One machine

At f9f8068, 53 of 59 drills found nothing, among them the pool with 3,000 finished and 20 abandoned runs. About 130,000 blocks were compared. The three upgrades from e6803db passed.
One faulty helper or uplink added at most 0.50 s to a step of its control. Of the other six drills, one destroys four disks to test the checker, and five found this:

| Drills | Finding | State |
|--:|---|---|
| 2 | **P1: a run stopped publishing for good.** An upload that was given up while MinIO hung left a folder named like a pack, and the assembler failed on it at every attempt. No block was lost. The second drill plants such a folder | Mended in e8df2c4 |
| 1 | **Six acknowledged blocks were destroyed** by two disks lost 12 s apart while the store was down, with 192 ranks in the run. All were in a step that two of eight helpers had packed before the outage. That fits the [known limit](parity.md) that a record cannot be rebuilt while a sibling is in a store that is down. The stripes went with the disk, so this cause is inferred | Open. It takes three faults, which is beyond P1 |
| 2 | Drainers did not exit within the drill's 30 s while MinIO hung, nor did they in the first drill above. In two longer drills they took 41 to 61 s, and deleting their folders lost nothing | Open. No promise bounds it |

At e8df2c4, 15 drills and the three upgrades found nothing, with 34,560 blocks compared. They include the planted folder, and drains and lost disks while MinIO hung. A fault added at most 0.52 s.

### Nine machines, at e8df2c4

Six VMs with 2 cores had the helpers, and three of them etcd. One had MinIO and two the ranks. The usual load ran for 36 s, on one pool throughout, and helpers held stripes.
Each power loss dropped all of a file that was written without syncs. In every drill all 3,456 acknowledged blocks were published or salvaged within the bound, and each answer came within 2 s.

| Faults | Median stall | Worst stall | Steps over 2 s |
|---|--:|--:|--:|
| None, on five helpers | 0.13 s | 0.73 s | 0 |
| In turn: one machine's power, another cut off for 8 s, both shared uplinks killed | 0.15 s | 0.59 s | 0 |
| Twice: five of 11 helpers drain, and a machine with one helper and a follower of etcd loses power | 0.14 s | 0.70 s | 0 |
| From 6 helpers to 18 and back, with a short cut. As six drain, a machine with two helpers and etcd's leader loses power | 0.15 s | 2.33 s | 2 |
| Twice: every helper and etcd lose power for 3 s | 0.12 s | 21.8 s | 28 |
| MinIO is dead for 25 s. Meanwhile every helper and etcd lose power, and then one machine again | 0.13 s | 25.3 s | 23 |

The second and third rows added at most 0.45 s to a step of the first. The checker flagged the fourth under P6, but that is several faults at once: ranks waited for ledgers while etcd chose a leader.
The third row was run afterwards, to see the same with one helper. One helper lost together with etcd's leader during drains was not tried.

Two things slow recovery, and break no promise. After the whole pool had lost power, many senders needed about 7 s more once it was back, and one rank with a private uplink 18 s.
And a restarted helper does not serve until the store answers, so in the last row nothing was saved until MinIO returned.

Not checked: power loss on the store's or the ranks' machines, an old pool on several machines, and drills on one machine other than those 15 at e8df2c4.

### One machine, at 4e01b1a

After the last change to `src/`, 20 drills (two of them controls) and the three upgrades found no breach of P1 to P6, with 46,080 blocks compared in the drills; where P6 was compared, a fault added at most 0.49 s to a step, and killing the whole pool stalled ranks for up to 4.1 s.
One drill was flagged for the open finding above: three drainers did not exit within its 30 s while MinIO hung, and in two longer drills they took 42 to 62 s and lost nothing.
Not repeated at this commit: several machines, loads other than the usual one, shrinks from more than 16 helpers, and the other drills, among them the one that destroyed six blocks and two more of drains while MinIO hangs.
