# Checks that were restored

A review found 20 tests and promises that had been made weaker between releases 0.2.0 and 0.3.0. This is what became of them.

| Check | Now |
|---|---|
| The limit on repair | Stated again, and held on a real pool by `test_repair_limit.py` |
| A seed that ends in doubt on a full link | [Still open](bugs/commit-in-doubt-on-a-full-link.md). `simulate --jam` aims at it |
| A drained member, the operator who forgets, and conflicts that follow a refusal | The oracle's excuses are narrow again, and the operator is gone |
| Votes that are asked for twice | An expected failure, with ceilings on prepares and commits |
| Rival proposers beside rival drivers | Two searches are back in CI. Four are in `huge.cases`, and hold in hashed searches |
| 1,200 ranks on one core | Back. Every block must be saved. It found that [some end in doubt](bugs/starved-ranks-answered-late.md), so it has ceilings for that and for lateness |
| A long backlog | Back as it was |
| Gaps under a plain launcher | See [the jobs that exit with 0](bugs/plain-launch-passes-with-a-gap.md) |
| `status` right after `failures` and `up` | Asserted at once again |
| An empty plug-in folder | At most one helper may put off over three steps, and steps must appear before a backup's turn |
| Reports on users | 40 users who start together on 512 helpers may cause four reports a helper. They cause three |
| Four planted bugs that had survived | All are planted again, and `simulate --duels` catches them |
| An idle run's records | Stored within the longest wait and 30 s |
| Files after expiry | None is left, but for packs in the one test that pauses and kills helpers |
| Tombstones | None is excused. The operator only removes the entry of a helper that drained while etcd was down |
| Fortran's pointers to components | See [its own entry](bugs/fortran-pointers-to-components.md) |
| A paused helper of a small domain | A case with one fault may add at most a lease. It adds 3.6 to 4.2 s |
| The simulation's guard against hangs | 600 s again, except under sanitizers |

A tester who made none of these changes read those from the rival proposers on. The crowd of 1,200 does not count as restored, since it may end in
doubt. The check after expiry still excuses the packs of any helper in that one test, and not only those of the paused one.

**What made the duels work.** The first plot lost up to 40% of the ledger's messages among six rivals. It needed over 800 seeds for two of the
bugs, and missed a third in 2,000. Restarts beside drains keep an old install's driver in the pool, so that the install is heard again. And two
storms at once leave most votes with one member, which is what makes helpers use ballots of their own.

**With 1,200 ranks** release 0.3.0 took 5.2 to 10.5 s in three runs, one of which had 12 IN_DOUBT. Later builds took 1.9 to 6.9 s, and 4 of 13 runs had
some in doubt, at most 108 where they were counted. The ceilings were first 13 s and 600, and then 10 s and 300 at the tester's request. The next run
took 10.3 s and failed. They are now 20 s and 600, which catches only a collapse. The lateness itself is not fixed.

## A review of the later changes

A model that wrote none of them read the changes to existing checks, promises and limits from 343ed6db to d39ab724. It ran nothing.

| Change | Verdict |
|---|---|
| Tombstones | **Weaker.** The operator now also removes the entry of a helper that drained while etcd was only slow or gave errors. No seed or reason is recorded |
| Helpers under a limit on memory | **Weaker.** The burst that showed the bug had 10 MiB to spare. Then one block had 10 MiB, and a burst 100. **Since restored:** that burst is back, under either limit, and must also get through once there is memory |
| Journals that cannot be read | **Weaker** than when first written. The read error passed, so nothing required BUSY, and a drain could succeed. **Since restored:** the error lasts until the test has seen three BUSY answers, or the drain's failure |
| Seed 98 of `--long-queue` | It must now pass, but only because the seeds were drawn anew. **The open bug has no test** |
| Fortran's series into `state%psi%re` | **Weaker.** It has three dimensions, since two are refused again. The manual says so, but the README does not, and no test is expected to fail for it |
| Heavy bursts run one at a time | As strict in load, faults and limits. They no longer meet other tests' load, which was never part of the case. Release 0.3.0 was no faster, but why CI's disk was slow is not known |
| A holder's answer during a vote | As strict. The old test required the bug. The 0.6 s limit stays, and a new case refuses an old, quick answer |
| 1,200 ranks on one core | Stricter: 2 s and no doubt, in place of the ceilings above. Only four recorded runs support it. It then failed in CI, and has those ceilings again |
| `simulation.jam` | Stricter. The old load may end in doubt in 3 of 20 seeds, not in any number, and stall for 27 s, not 35. The expected failure has a denser load |
| A repeated or disputed attribute | As strict. The old test required the stale value, against the manual |
| Windows that were restored | As strict about gaps. They now wait for their folder, and are not computed again. The case that keeps its snapshots has gone |
| A window takes the ballast's room | It may take 40 s, not 20, and must now spare ballast that a run relies on |
| What expiry leaves counts towards a quota | Reversed with a fix that was undone. The README has the bug, with an expected failure |
| Merged attributes | A file may have 68 MiB, not 20, as the design changed. A new test bounds replaced values |
| A third full disk in the test of exposure, a marked bucket, and 30 s of outage around `close` | As strict. Only the set-up differs |
| CI's lanes, the planted bug, and the other edited tests | As strict or stricter. Every stage still runs |
| `promises.md`, and the limit for starved ranks | No promise is narrowed, and that limit excuses less |
| The new limit on changing attributes | It breaks no promise |
| The new limit on an idle run from another store | **A small narrowing** of "`status` lists unfinished runs that have left any pool". A fix was judged costly, and not shown impossible. It is listed twice |

No new test lacks a check. These could fail on a busy machine:

- The 1,200 ranks took up to 1.4 s of their 2, and share the disk with other tests.
- `test_restored_runs.py` looks for a run in `status`, though the run may leave after 2 idle seconds.
- With an empty plug-in folder the median step must take under 0.25 s. The dashboard has 6 s to count, and a late rank 5 s to open.
- The tests that signal `tidepool run` and then its children must do both within 0.5 s.

The test of a late `share` does not wait for the woken helper to act, so it could pass without its fix.

## A review of the last changes

A model that wrote none of them read these three.

| Change | Verdict |
|---|---|
| The ceilings of 20 s and 600 doubts for 1,200 ranks | **Weaker** than the 2 s that they replaced after a failure, and than the review's demand of no doubt. They are stricter than release 0.3.0, which had no such case. They catch only a collapse |
| A rare path is required of `--lost-stripe`, and not of plain seeds | As strict about reaching it. But that plot never checked what a rebuild leaves behind, as plain seeds do. It now ends with `garbage_goes` too |
| Counters that are not listed may be zero | As strict. A path that was never taken had no counter, so only a sum of zero could fail before |
| The test of owners tries again until a half-made folder reads as absent | **A little weaker.** It must try again if the pool has mended the folder, but it also does so after any other error. An error that lasts still fails it. Which error the race can give is not known, so it was left |

The same model then made the changes below, which nobody else has read.

| Check | Now |
|---|---|
| Tombstones | A slow or shaky etcd is no longer an excuse by itself. The helper must have been cut off, had an error for a write of its entry, or tried to remove it for over 2 s. That [found a bug](bugs/lagging-watch-left-an-entry.md). 15,000 plain seeds then passed |
| The tail of a long queue | `simulation.long_tail` [aims at it](bugs/long-queue-tail.md), with a ceiling |
| A doubt on a full link | No seed is excused, and `simulation.jam` needs no luck. The bug is still open |
| Votes that are asked for twice | Restored: prepares and commits must each equal 20 again |
| 1,200 ranks | **Not restored.** `simulation.starved_ranks` shows late answers every time, but cannot stand in for real processes |
| Files after expiry | **Not restored** for the one test with a pause and a kill. Six runs left no pack. But a helper that takes over may write one too, so excusing only the paused one could fail now and then |

## The mends for a busy machine

A second reader, who had not written fb91e737, compared its tests with those before it. They were read, and not run against their bugs.

| Test | Verdict |
|---|---|
| The page's count of kept steps | As strict on the count. It allows 30 s, not 6, which no document had promised |
| A signal to the command and then its children | As strict. A trial is repeated only if the test itself took longer than the product's round of 0.5 s, whatever the job heard |
| A signal for only the command and the job | It asserts the same, and no longer depends on a race to fail |
| Signals in quick succession | As strict. Each follows as soon as the last was taken, which is mostly sooner than before |

It also read these changes by others, and did not run them.

| Change | Verdict |
|---|---|
| Journals that cannot be read (7dffa0a2) | Stricter, and restored. The error now lasts, sends must get BUSY meanwhile, and the drain must fail |
| Helpers under a limit on memory (7dffa0a2) | Stricter. A new case gives a burst 10 MiB again, and no helper may end. That burst need only be saved once they have more |
| A disk that takes no write (8f44514d) | Stricter: two more faults, and the alert must be there with no further send. It is waited for, so an alert that comes and goes could pass |
| A heap of equal nodal boxes (794e6be6) | The old case required a refusal of steps that 0.3.0 published, so it was wrong. Different boxes are still refused at 65. **No test bounds the time** that many equal boxes take, which was the first bug: the new case has only 600 |

## Tombstones and restored runs, read again

A reader who had written none of 0c6dd022, 53abc16e and 8376e54b compared their checks with those before them, and ran none.

| Check | Verdict |
|---|---|
| The excuse for a tombstone | Stricter for a slow or shaky etcd. **A little weaker in one case:** one error for a write of the entry excuses any later drain of that process, even with etcd well again |
| `test_restored_runs.py` keeps its run from going idle by failing one read | As strict. Only the set-up differs |
| `test_a_crashed_member_restarts_before_the_run_is_opened` | **Weaker.** It asserts the same, but no link is aside any more, and any helper's look ends its wait. A unit test has the link, with no packs. The case with the folder away was removed because the system [fails it now and then](bugs/restored-run-was-refused.md), which is listed as open |

The same reader read 7f3fe3b0, the test of results that are shut when the pool starts. It is as strict: the whole check of who reads still runs for both folders, and only the wait before it is simpler.

## The changes from 0.3.1 to 0.4.0

A model that wrote none of them read `git diff 68db1369 11983f0c` for the fault tests that had lost lines.

| Test | Verdict |
|---|---|
| `launches_test.cpp`, `launcher_test.cpp`, `test_default_runs.py`, `counted_job.cpp` | The pool's search for a launch was removed on purpose, and its tests with it. Launches that it once told apart are now refused or have a key, and each has a test. MPICH launches of one job that get one port are a [limit](../docs/limits.md) |
| `test_run_command.py` | Stricter, but for three cases of removed behaviour: two of the look at Open MPI's settings, and a bare `TIDEPOOL_RUN`, which is now refused |
| `test_drain_beside_a_loss.py` | Stricter. An expected failure passes, and the wait that another case showed is gone |
| `test_unpublishable.py`, `test_steps_side_by_side.py` | As strict. The second counts one read fewer, since no index is read back, which a new case holds |
| `sharded_store_test.cpp` | As strict. An emptied shard now fails each call on it, and not the opening of the store, on purpose |
| `planted_bugs.toml`, `fake/store_workers.cpp`, `write_back.pml` | No planted bug went, and the fake and the model have more faults |
| `epochs_world.pml` | It follows the new rules. The two cases that drop `READ_STORE` got larger bounds, and nothing showed that the whole model holds within those. It does, and `large.cases` now has that search |
| `.ci/run`, `simulation/CMakeLists.txt` | Every test still runs, itself or within a sweep. `slow_start` and `starved_pool` must now pass, and `long_tail` and `full_link` have ceilings. The new `peak_unkept` stops at its first failure, so it has none |
| `ABodyThatTheKernelIsStillSendingIsNoSilence` | As strict against its bug, which fails the write. An attempt that is cut short before one that succeeds is no longer counted |

Of the checks that were weaker above, these are restored: 1,200 ranks, `slow_start`, the restart while a folder is away, and the ADIOS2 case `begun-anew`.
A tombstone is excused only if the removal of that very entry failed or was late, and a pack after expiry only if it came after its step had gone.
Two large loads still run alone, and the test of owners, the window's 40 s and the page's 30 s are unchanged.
CI sweeps 500 seeds of `--histories`, so it never reaches seed 2799 of `expected_failures.txt`. That seed still fails as listed.
