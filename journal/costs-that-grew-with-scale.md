# Costs that grew with helpers times runs, or with ranks

**Problem.** The target rose to 160 runs and 160,000 ranks on 1,024 helpers. No one machine times that, so `bench/scale` runs the real code on the simulation's network and counts.
One run each, with the same counts. Ranks started one after another before, and at random after, which about halves the opens that reach a helper.

| What | Before | After |
|---|--:|--:|
| Bytes of opens, which each brought the whole view | 3,302 MB | 39 MB |
| Reads of a declaration while runs are opened | 125,639 | 9,489 |
| Messages of launch news, with the questions for it | 163,840, and a stamp for half of them | 14,420 |
| Pairs of processes that talk while runs are launched | 74,675 | 20,790 |
| Bytes of checks at `open`, which each brought a bit for every block | 95 MB | 16 MB |
| Calls to the store for ranks that finish late | 214,963 for 42,000 ranks | 59,259 for 160,000 |
| Visits that a member writes for 21,600 ranks that come one by one (a unit test) | 13.7 million | Under 346,000 |
| That job's seats which a handover left out | 5,216 | 0 |

The last four were not on our list of suspects. Nor was each helper's walk through the whole pool at each update, a third of the CPU of a growth. Questions to holders were on it, and needed nothing: a burst has
10,845, or eight for each machine.

## News

| Option | Verdict |
|---|---|
| In etcd | Not built. Every helper would still get it, and it must work while etcd is away |
| On the helpers that the run's name picks | Not built. After a growth to eight times the size, those are new and know nothing |
| **On the oldest helpers** | Growth, and a shrink of the newest, leave them in place |

A scheduler ends its oldest jobs first, so all elders may drain at once. A new elder that only asked would find them gone. And a launch's age cannot be pushed, since only the asker can bound the time on the way.
So the old elder tells the new one to fetch, and waits. Before, the news was lost once all who had heard it had left, and every joiner fetched the ages of all launches from four helpers.

That still lost the news if all elders died within one lease. So as many other helpers, from a random place in the ring, now witness each piece. A witness hands it on once none of the elders that were told is left.
Replacing an elder when its link closes would not help if all die at once, and a copy in etcd would need a read and a clean-up that helpers do not have. The news is still lost if the witnesses have gone too.

## Looks in the store

| Option | Verdict |
|---|---|
| The uplink remembers that it has opened the run | Not built. A program that moves the folder and opens again would join the removed run |
| Each helper shares its looks | Not built. Each machine asks another helper, so it still grows with the job |
| One helper looks, at a fixed pace | Not built. A script that opens again and again would wait each time |
| **One helper looks, and rests only after a look that had company** | Every answer still comes from a look that began after the call |

## The roster

Every sixteenth write was of the whole roster, to bound the journal's entries. Now a write takes in the last entries unless they are over twice its size, which bounds both by a logarithm.

## The page and `status`

With 1,024 helpers and 160 runs, made by multiplying a small pool's answer in the browser, the helpers took 110 to 150 ms to draw, and the table 15 to 50. But a helper had a tenth of a pixel, which nobody can point at, and 400 chips of drainers
could hide a silent one. Helpers now share rows of two pixels, which show their worst state. `status` would have printed some 1,500 lines, and now counts what is well.

## Left

- Every helper has every run's entry, so that any can take any block: 51 MB in all, in 9,500 batches.
- A changed view is fetched whole: 34 MB for all machines. Differences would need a history of views in each helper, to save a part in 5,000 of a real burst.
- [Leases](membership-at-scale.md) grow with the helpers alone.
- Each helper that hears the last `finish` closes the run, so a run's close was driven about four times.
- A real pool that grew towards 1,024 helpers on five shared cores starved at about 500, lost leases, and had not recovered after nine minutes. Memory ran short at the same time, so we do not know whether it would have.

**A wrong guess.** The count once ran away to 106 GB after the shrink, which looked like a storm of retries. The harness had gone on asking a scheduler that had stopped at its limit of events.
