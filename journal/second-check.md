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
