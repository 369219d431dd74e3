# Repair never waits for the store

## The problem

With S3 at 40 ms a request and 1.3 GB staged, two disks that were lost 10 s apart destroyed blocks of 33 runs in 40. With S3 down, 4 s was enough.
The docs promised "about 2 s" whatever was held, and with 1.7 GB on each helper that lost blocks in one run of four.

Repair gave the store a turn first, and three classes each judged when that turn was over. Copies went by the record's age or by write-back's errors, rebuilding by the
time of its last round, and copies of parity by how long a stripe had been stuck. Each round of rebuilding reset its own clock, so a store that answered steadily
set the pace: eight steps for every few requests. Stuck stripes were copied one at a time, a sync each.

## The roofline

A lost helper held B bytes. Each byte of a copy is read, sent and synced once. Each byte in a stripe of k costs k reads, k transfers and two syncs, and each byte of lost parity k copies.
The n - 1 others share that, so the least time is those bytes over n - 1 times the slower of link and disk. The test machine has one virtual disk for all helpers, which reads 2.3 GB/s
or writes 1.9, and copied 1.7 GB with three `dd` in 1.5 s. The helpers need 2.1 s of CPU for as much. So no design repairs 1.7 GB there in much under 1.5 s, and no constant is a true promise.

## Options

| Option | Outcome |
|---|---|
| Give each stripe a clock of its own, as records had | Not built. It ends the reported case, and leaves three judges, and a slow store 0.5 s worse than a dead one |
| One plan from who holds what and who is there; the store only races with it | Chosen |
| A fixed 16 MiB under way, as before | Enough for this disk, but a constant fitted to it. It became the floor of the senders' window rule, which was [too much for slow links](bugs/repair-filled-slow-links.md) |
| Up to 96 MiB under way | No quicker: 1.6 s against 1.6 for 1.7 GB, with 100 MB more memory a helper and six times the page faults. The cap is 48 MiB |
| Copies to the first three free helpers, as for new blocks | On six simulated disks of 20 MB/s, 6 of 240 records were left at 1.3 times the roofline. With the least loaded of 24, none |
| Keep a stored record on its disk until its whole stripe is stored | Not built: it holds staging space in every burst. Such a stripe is copied instead |

Three smaller changes were not timed apart. A closed link wakes the watchers, where three polls of 100 ms had followed each other. A rebuilt record is copied from memory. A fetched record
comes as a payload, and is no longer copied into and out of a string.

## Figures

`bench/faults/repair.py`, old and new alternately, on four cores of a machine at a load of 30 to 55 whose disk others used too. The window's cap was still 96 MiB.

| Load | Old | New | `dd` |
|---|---|---|---|
| 0.4 GB of copies, store down | 1.28, 1.02, 1.17 s | 0.43, 0.76, 0.71 s | 0.6 to 0.9 s |
| 1.7 GB of copies, store down | 1.60, 1.79, 1.68 s | 5.58, 1.57, 2.52 s | 2.2 to 2.9 s |
| 0.3 GB in stripes, slow store | 5.79, 4.68, 5.83 s | 1.41, 1.45, 1.21 s | 0.8 to 1.3 s |

The slow store is the gain. The benchmark leaves the steps incomplete, so the store has nothing else to do; with assemblers at it too, the old repair took over 10 s.
Large copies were at the disk's limit already, and the other users of the disk decide those rows.

On the idle machine, with 1.7 GB on each helper and a second disk destroyed 2 s after the first, blocks were still lost in 2 of 5 runs, and in 1 of 3 with cbc8131.

## The same case with parity

Most of those blocks now go into stripes of two. A helper then holds 1.4 GB, but its loss costs more: in one run the others read 2,137 MiB and wrote 2,309. That is 80 records rebuilt, each from two reads and written twice,
and 119 copied. Nothing was sent twice. The disk is the limit: it was busy for 2.0 s of about 2.1, with 15 requests queued, and moved 2.2 GB/s, where three `dd` took 2.2 s to copy 1,600 MiB on the same busy machine.
With the second disk destroyed after 2 s, 6 of 7 runs lost blocks.

A rebuilt record need be written only once, if it goes to a domain outside its stripe and the parity stays. That was built (62d6b32d), and run alternately with the tree on that busy disk.

| | Written by the helpers | Runs that lost blocks |
|---|--:|--:|
| Rebuilt and copied | 2,230 to 2,430 MiB | 3 of 3 |
| Given back to its stripe | 1,620 and 1,770 MiB | 1 of 3 |

It passed 300 `--striped` seeds, but was not kept. It moves the limit by about a sixth of the disk's work, and by less for wider stripes, where the reads dominate. The stripe on disk would still name the lost holder, so a restart
would expose it again, and each later loss would cost its reads again. The tests of repair ask for two copies, and would need an oracle that follows a stripe's holders. With that, and the new holder synced, it would be the next gain.

## Why no gap can be promised

A pool that bears one loss has, after it, B bytes on one disk each, and must move them before it bears another. B is bounded only by the staging limit, so for any gap there is a backlog that outlasts it.
These ways round that were weighed, and none was built:

| Option | Why it is no fix |
|---|---|
| Count a copy in a third helper's memory as repair | It saves the write but not the read: at most half the time, for as much memory as the backlog |
| Refuse blocks beyond what 2 s can repair | An outage of the store would stop every simulation within one burst |
| A third copy of whatever has waited long | It ends the one case above. But a burst is as large and is exposed until those copies are made, staging holds a third less, and a stripe needs a second parity instead |

Only protection against two losses *before* the acknowledgement ends the whole kind, and that is a different promise with a cost in every burst. So the README states this as a limit.

## Wrong guesses

- That the 1.7 GB case was slow code. It was the promise that was wrong.
- The benchmark first counted all that helpers write, and gave 34 s for the old and 40 s for the new. A series showed that the new had ended after 1.5 s. The rest was votes,
  and, by all signs, records that slow assemblers had the parity's holder fetch.
- That a record with partners needs no watching as a stray. A drainer can name heirs for a record that was never placed, which was then never written. Two of 3,000 `--striped` seeds showed it.
- That only the first holder of a broken stripe need fetch its other records. Their holders count on every helper that asks after them, so one was left on a single disk, and a seeded test of losses in turn lost it.
- That an empty list of payloads means no payload. A rank's pipe delivers one empty piece.

## Cost

A helper that is lost, or silent for a second, now has its share copied even if the store is well. A copy that the store overtakes is told so, and is not written.
A stray is copied after 3 s, and a restarted helper copies what the store has not taken in 0.5 s; before, both needed a store that failed.

## For more than one failure

`cover_by` counts partners against `kCopies - 1`, and a record stays on the watchlist and gets a copy at a time until it has them. What is left for f > 1: count distinct domains,
tell the placer which partners to avoid, order jobs by the losses that they can still bear, and a code with f parities in `Sources`.
