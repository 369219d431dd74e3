# A drain takes the quickest way out

**Problem.** A scheduler sends SIGKILL 5 to 30 s after SIGTERM, and the machine's disk goes with it. Three faults of the drain cost saved blocks or staging space in the main job.

| Case | Before | Cause |
|---|---|---|
| Half of 12 helpers drain while the store takes half the load | Killed after 10 s, with both copies of saved blocks | A drainer passed records on only if the store was *stuck*, and one that ends a write every 5 s was not |
| 24 of 32 drain while one rank is late | Drains of 14 to 27 s, and 1.4 to 2.2 GB of ballast sent for 0.3 GB of packs | Every pack writer of every helper grew the ballast itself, and drains waited for that |
| Six swings of the pool while the store is down | Each added copies | A drainer counted on no partner and made f + 1 copies, and nothing dropped the surplus |

## The rule

A copy goes only once f + 1 other helpers, its *keepers*, have said that they have it synced. From before they were asked until it has gone, its holder tells nobody the same: a drainer refuses, and the holder of a surplus copy keeps that copy if it has.
So whoever is counted on gives up later, if at all, and on as good a proof. By induction from the last to give up, f + 1 copies always exist.

A fixed order of the holders decides which copies are surplus. It is needed only so that they agree. Alone it is not safe: the last in the order can get its promises, be counted on by one of those keepers that has begun to drain, and then drop.

## The drain

A drainer writes packs and seeks keepers at the same time. It sends each record once, and keepers make whatever is still missing.

| Option | Outcome |
|---|---|
| The drainer sends all missing copies | Twice what it holds if its partner drains too, or if the record has parity. For a parity of six records, it fetches six and sends twelve. Not built |
| Keepers make all copies | One slow partner then sets the pace, and cannot be hedged. Not built |
| Each drainer replaces its own copy, and keepers make the rest | Chosen |
| Do others' work again after 0.7 s without progress | On full links progress comes in lumps, so this doubled the bytes: 826 records sent for 412. It now takes a failure, a silence, or 5 s |
| Ask for copies as soon as one is sent | The old partner had not yet heard of the new one, and made a third: 152 sent for 77. It now waits for the new holder's word, and sends 77 |

A pack counts only once it is whole, and shares the link. So a drainer has at most a quarter of what it held in packs at a time, and passes those records on last.

It used to stay up to 10 s for a pack under way, which it would have to remove if its step had been published meanwhile. It now leaves that look to f + 1 helpers that stay.

On simulated links of 12.5 MB/s, with 32 MB on each helper and a hung store:

| Drain | The fullest link needs, for what the drainers hold | Took |
|---|--:|--:|
| 1 of 8, copies | 2.5 s | 2.5 s |
| 1 of 10, stripes of four | 2.1 s | 2.2 s |
| 1 of 10, beside a paused partner | 2.1 s | 2.4 s |
| 5 of 10, copies | 3.0 s | 4.2 s |
| 9 of 12, copies | 7.4 s | 10.7 s |
| 6 of 12, copies for two failures | 2.8 s | 3.9 s |
| 6 of 12, stripes of four | 2.8 s | 7.2 s |
| 9 of 12, stripes of four | 7.9 s | 19.3 s |

The three cases above, on real processes on a busy machine, in one run each: drains of 1.0 to 2.1 s; 0.7 s, with 239 MB sent for 170 MB of packs and 49 of ballast; and 131 MB on the helpers' disks for a burst of 50.

## Surplus copies

Holders count a record's copies every 2 s, if it has moved since its sender placed it. At first each asked only its partners. That left two sets of holders that had never heard of each other, after a restart or a rebuild, in about one seed in 12.
Following a helper's former incarnations and a stripe's first holder did not end that. One helper for each step now tells the holders of each other.

Hearsay can be stale. A copy that arrived just as its sender's was released named a partner that had nothing, and a test lost that block at the next failure. So a holder now asks any partner of which it has only heard, and all of them once it has lost one.

A record that was sent twice can be in two stripes. One had taken it for safe on two disks, when the other took it back and left it only on the disk of a sibling in the first. One `--striped` seed in 1,000 showed that. Copies that stand in for a stripe's own now stay copies.

A keeper that cannot reach another refuses to promise. Otherwise a cut between two holders would have a copy made and dropped every 2 s.

## Ballast

The oldest helper writes it for all, smallest piece first, and only while a pack keeps asking. A pack that waits for it holds no writer, so next steps go on, and a drainer passes it on.
If that helper is [slow or finds no room](bugs/one-bad-mount-stopped-the-ballast.md), f others write too.
A lease in the store would have done too, but needs a clock, and a write when there may be no room.

## What is left

**Stripes become copies.** A record that leaves its stripe gets f + 1 copies, and so does each record whose parity leaves. In a large shrink the receivers therefore take about twice what the drainers hold, as in the last two rows: 1.4 times what their links need for that.
Moving a record or a parity *within* its stripe would end that where enough domains stay. The stripe on disk names its holders, so it would have to be written again, and movers would have to agree on domains. With fewer than four domains left no design avoids the copies.
`Shrink.ExpectedFailureHalfOfAPoolWithStripesMovesOnlyWhatItHolds` shows it.

On simulated links of 4 MB/s, questions were lost in the queues, partners were taken for dead, and their repair doubled those times again.
