# The seeded simulation

The protocol had had only a few real runs, and its worst cases (a restart between two messages, a drain in the instant after a
grant) are too brief for tests with real processes to hit. [docs/simulation.md](../docs/simulation.md) describes the result.

## Choices

**Blocking store calls without threads.** Work such as "sync, create, list, remove" must interleave with other helpers, or racing
assemblers are never tested. Running it at one instant hides those races, threads lose determinism, and fibers need help to run under
ASan. The work is instead run again after each call, with the earlier answers recorded. That is quadratic in calls, of which there
are few. Only this way was built.

**Check at the disk, not at the reader.** A lost vote shows in a result only if a rank also sends other bytes for that block. So the
checks follow journal writes, seals and swaps, and know what is decided before any helper does. Most planted bugs then fall within a
hundred seeds.

**A few kinds of fault in each seed,** some of them scripted (a member that misses votes, a second that forgets them, a third that is
mute), and most of them sprung by a frame.

Two planted bugs first took 2,623 and 4,372 seeds: a commit after BUSY, and publishing out of order. Ranks were paused at random
times rather than in mid-send, and no workload left a hole in an early step. Both were added, and they then fell at seeds 710
and 74. The false report of lost blocks showed in one seed of 80,000 while only its consequence was checked; a check on every report
found its second cause in 18 of 30,000.

## Bugs found

Seeds are as they were when the bug was found; any change to the code changes what a seed does.

### Saved data at risk

| Seed | What went wrong | Fix |
|---|---|---|
| 4106 | A rank resumed an expired grant after a drainer's last look at its records. The block was SAVED with one copy on a disk about to be deleted. | End all transfers before leaving. |
| 23295, 5468 | A peer synced a copy, restarted, and was chosen again under its new incarnation. One disk counted as two, in staging and in a drain. | Tell peers apart by id. |
| 1021415 | A helper at a dead holder's address answered its flush with "nothing here". A closed run called the blocks lost, and never published a complete step. | Address a flush to an id. |

### Wrong answers

| Seed | What went wrong | Fix |
|---|---|---|
| 12093 | Transfer ids began at 1 in every life. A rank with a grant from before a restart joined another's transfer, and got a permanent "invalid". | Start at a random number. |
| 28306 | IN_DOUBT from one fault: all other helpers were shunned after a shrink, so every COMMIT went to the dead one. | Never hedge with a helper that is being asked. |
| 39040 | IN_DOUBT for a resend whose step was published in mid-attempt. | Ask the manifest. |
| 137321 | IN_DOUBT for bytes whose commit had already ended in a conflict. | Remember the verdict. |
| 2825 | An assembler whose watch lagged told the operator that blocks on new helpers were lost. | Catch up with etcd, and ask everyone again. |

### Stalls

| Seed | What went wrong | Fix |
|---|---|---|
| 6536, 154432 | For ever: once patience had outgrown an attempt, an offer to a dead helper was withdrawn before it could time out. It took a pause between retries, changed bytes, or two threads with one block. | A withdrawn, overdue offer counts as silence. |
| 1739, 2162 | OPEN waited 3 s on a seed with a slow store, and 2.4 s on a paused one after dead seeds had doubled its patience. | Hedge it, like COMMIT. |
| 8757 | A helper that lost etcd just after a run was declared told ranks to wait for a ledger that was long set up. | Send them elsewhere after 300 ms. |
| 3032653 | When a run's declarer lost etcd or drained, the other helpers of a small pool left its ledger alone for up to 1.5 s. | Scale that wait with the pool. |
| 121879 | A rank took its own pause for a slow pool, and then gave a dead helper 5 s. | Count no more delay than it would have waited for. |
| 18783 | Late progress reports from behind a slow link never looked too slow, so the helper got a second attempt. | Leave it at the cut-off. |
| 207751 | One slow success taught a rank that this helper's slowness was usual. | Judge a helper by what others achieved. |
| 1018364 | A refused block that came back with other bytes started afresh on the same slow helper. | Shun it. |
| 32987 | With the rest of its view drained, a rank waited on a paused helper and ignored the new view. | Look again while waiting on a shunned helper. |
| 27154, 35852 | With the rest of its view drained, a rank asked the faulty helper for the view. | Read the seeds again. |

### Garbage

| Seed | What went wrong | Fix |
|---|---|---|
| 13739 | A drainer left between writing a late pack and looking for the manifest. | Wait for the write. |
| 14848 | An error after a manifest had appeared skipped the later sweep. | Plan the sweep before the create, and repeat it if it fails. |
| 1608 | After one failed write in an idle run, a member kept published votes and could retry a handover for ever. | Retry the write. |

Seed 15619 is not fixed. A helper assembled a step, wrote a late pack, and lost its disk within 30 s, so nobody looked at that
folder again. A sweep by every member would triple the sweeps and still miss a pool that stops. The file costs space and changes no
result, so the check allows that case. `test_a_pack_that_lands_after_its_pool_has_gone_is_removed` is expected to fail, and `rm` frees such a file with its step.

No number of sweeps closes this. A store cannot refuse a file because a manifest exists, and a paused writer's file can land at any time after the last
look. Only that writer knows of it, and here it is gone with its disk. A drainer could do its pending sweeps first, but that adds three store calls
for each step of the last 30 s to the drain time, and still misses a kill.

## Wrong guesses

- Bugs were expected in the ledger. No seed broke Paxos or a handover; the losses were in counting copies, and most other bugs in
  the rank's timing.
- Several early "stalls for ever" were the simulation's own: its pool file kept listing helpers that had all drained.
- GCC 12 also miscompiles `co_await (a ? task() : other())`: it crashed when the waiting task was destroyed. Name the task first.

## The second send path

The simulation gained machines with shared links, uplinks as processes, a client that cheats, and disks with a speed. No seed broke a promise about data,
and a killed or paused uplink broke none at all. Every failure was of P6, in a plot that queues, and none showed in the plain seeds.

| Plot | What went wrong | Fix |
|---|---|---|
| `--long-queue` | A compressing helper on a link of 1.1 MB/s reported headway with its second copy for 3.1 s, and each report put off the hedge. | Headway counts only up to 0.5 s and twice what others take to their receipt. |
| `--shrink` | A piece doubles its patience with each hedge. It kept returning to a helper that was cut off, while the others said "not now", and waited there for over 6 s. | See the next row. |
| `--shrink` | Not counting a helper's own lateness was not enough: three hedges from overloaded helpers then earned the dead one 4 s. | Only a helper that has granted credit gets the doubled time. A hedged piece asks first, however small. |
| `--hog` | With no fault, runs of two ranks waited 4.9 to 8.1 s beside a hog of private uplinks. A slow disk frees its window in lumps, 400 ms apart, and a request is kept for 100 ms, so first place in the fair queue was worth nothing. | A run whose step fits the least credit may pass a full window, within 1 MiB. |
| `--hog` | At 12 MB/s the least credit of 4 MiB is a queue of up to 700 ms, and so was the backlog that a compressing helper allowed itself. Senders hedged healthy helpers, which added to the load. | The floor shrinks to 1 MiB while syncs come late. The backlog follows the window. |

Two faults that these plots found have files of their own: [small runs beside a hog](bugs/small-runs-starved-beside-a-hog.md), and [private uplinks on a narrow link](bugs/private-uplinks-drowned-commits.md).

**Wrong guess.** Bursts seemed dear because of their bytes. Most of the time went into a check that searched every disk for every answer.
