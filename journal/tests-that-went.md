# Tests that went or changed

Replacing the send path deleted or changed many tests, mostly in the same commits as the code that they tested. So each was judged again, apart from
that work, from `git diff e6803db --diff-filter=MD -- tests`. A test that only mirrored a deleted rule may go. A test of a promise must be as strict as before.

## Restored or tightened

| Test | What was wrong | Now |
|---|---|---|
| `faults/test_shared_packs.py` | Deleted with the teams, but three of its four cases hold P1 and P5 for any writer that loses its disk: at publication, in a drain, and in an early flush | `faults/test_pack_writers.py`. The fourth needed a team |
| `client/test_put.py`, the notice in an outage | Matched only its first words | Checks the step and the simulation |
| `model/quick.cases`, `DRAIN_WAITS_FOR_RECORDS` and `TOMBSTONE` | Their bounds changed, and nothing showed that the whole model holds within the new ones | Both bounds were searched with every rule in place, and hold |
| `load/test_few_files.py` | Went from steps of 96 blocks to 768, and lost its drain case | Both old cases are back beside the new one. They give 0.04 and 0.04 to 0.05 files a block, against limits of 0.0625 and 0.125 |

## Rightly gone

| Tests | They mirrored | What holds the promise behind them |
|---|---|---|
| `client/{probe,stagger,tempo}_test.cpp`, `helper/{bursts,machines,newcomers}_test.cpp` | Soundings, turns, patience and crowds | The simulation's bursts; `place/{window,flight,placer}_test.cpp` |
| `faults/test_turns.py` | Turns | `faults/test_crowd.py` has its 5,400 ranks, its shrink and its `verify` |
| `client/rank_test.cpp` | How a rank chose and shunned helpers | `place/routes_test.cpp` |
| `stage/{admission,block_limit,gate,jam,sync_backlog}_test.cpp` | Graces, rests, waves, budgets and queue moves | `stage/credit_test.cpp`. Four tests of fair order moved to `stage/fair_queue_test.cpp` |
| `stage/record_builder_test.cpp` | The parts of a sounding | `stage/arrival_test.cpp` |
| `stage/pack_rules_test.cpp`, `publish/shared_packs_test.cpp` | Teams | The rules of waiting moved to `hold/pack_rules_test.cpp`, and the two tests of tidying to `publish/depot_test.cpp` |
| `publish/offers_test.cpp` | The old offer, and its address field | `stage/arrival_test.cpp` refuses bad pieces, and unused credit lapses in `stage/credit_test.cpp` |
| The planted bug `failed_shared_pack_counts_as_stored`, and the rare paths of teams and offers | The same | More of both were added than went |
| Three fixed seeds of the simulation's `--wide` | Races of the old path, which those seeds no longer replay | Its other seeds |

## Changed, and as strict

| Test | Why it is sound |
|---|---|
| `Dtype{2}` to `Dtype{10}`, and `int32` to `float16` | The old values are valid now, and 10 is the first that is not |
| The preview in `test_pictures_show_the_published_array` | A coarser grid, with the same tolerance, and now with a ragged edge |
| Two tests of `FinishedHolders` | A holder now needs 20 records to be flushed early. A new test holds the other side |
| `DRAINER_MAKES_TWO_COPIES` breaks P1 and not P5 | Same bounds, which hold with the rule |
| Three tests of bad tiling | They also expect the writer's error |
| The hanging plug-in | It only declines to wait for the step at `close` |
| The dashboard's stall | The old test held a figure that missed stalls between two looks. The new one checks more |
| `test_a_token_cannot_operate` | A token may now list and close its own runs. `cli/test_idle_runs.py` checks that another user's are refused |
| `is_in_doubt` in `client/history_test.cpp` | The accessor is gone, and the answers are still checked |
| Default runs in `client/test_arrays.py` and `writer/launcher_test.cpp` | Run `0` was the bug. `writer/test_default_runs.py` uses real launchers |
| `faults/test_late_commits.py` | The slow sync follows the new cut-off, and every block must still be refused |
| `faults/test_many_helpers.py`, `test_resizes.py` | They arrange who holds what, and the first now names the exact blocks that are lost |
| `faults/test_slow_disk_in_a_burst.py` | It no longer opens a large run to raise the old patience, and now runs for two encode modes |
| The simulation's limits on stalls | None rose, one fell from 30 s to 10 s, and the usual stall is now each run's own |

## Changed with the fixes after 598ee29

These were judged in the same way, from `git diff 598ee29 fd49fd0 -- tests/faults tests/simulation tests/model` and the commits between. Three were looser:

| Test | What was looser | Now |
|---|---|---|
| Seed 806 of `--wide` | It has private uplinks, which `--wide` now gives a wider link: 0.5 s for a step, not 4 to 16 s | The three seeds also run as `--wide-private`, and pass |
| `garbage_in_store` | It excused a file whose write had hung when its drainer left | The excuse is gone, and 5,000 plain and 5,000 crowded seeds pass. A drainer does leave after 10 s, so the message says if that is the cause |
| `test_a_store_keeps_room_for_a_step_that_waits_for_a_straggler` | The wait for the step went from 5 s to 20 s with the fix | 5 s, which passed 16 runs of 16 |

The others are as strict, or stricter:

| Test | Why it is sound |
|---|---|
| `test_parity.py` | The second loss again waits only for the first lease. Only the set-up is repeated, before any fault |
| The shared disk in `test_space.py` | 188a6f5 let it delete more, and d42adc0 took that back |
| `test_crowd.py` | The same load, and now a limit on stalls |
| `faults/conftest.py`, `rig/` | Slow tests are left out by `setup.cfg`, and CI runs them. The rig claims its subnet, fixes its bridge's address, and has one more fault |
| `test_old_helper.py` | The new wire version |
| The pause in `test_pool_identity.py` | 12 s was added beside 0 and 2 s |
| `test_its_run_waits_for_members_that_are_still_to_start` | It forbade SAVED for other values. Now `open` and `close` must refuse, other values must then get a conflict, and the step must have the first ones |
| `ledger.pml` | No property or case went. A swap needs the latest turn, as in the code, and a case drops that rule |
| `ledger_checks.cpp` | Three checks more. Its new excuses apply only after a restore of etcd |
| `--no-quorum`, `--dark` | Limits of 3 s and 10 s fell to 2 s. The old `--dark` is three in ten of twelve times as many seeds |
| `--wide` | No seed allows IN_DOUBT any more |
| Blocks of 4 KB | They are in a tenth of the seeds with private uplinks, and were once in all. But CI ran 6 seeds of one such plot then, and runs 120 of each of four now |
| Planted bugs | None went. Three now name the plot that catches them, and CI runs those plots |
| `rare_paths.hpp`, `stripe_faults.cpp`, the fakes | Four paths more and none fewer, a function that is now shared, and new faults |
| `expected_failures.txt` | CI fails on another seed, another check, a listed seed that passes, or a sweep that stops early. A listed seed ends at its failure, so its later checks are not made |
| 369c7da, ab672ff | The pause is timed from when the rank has stopped, so it is no shorter. The listing's test still compares revisions, and lost only a false alarm |

With 4 KB in every seed that has private uplinks, 40 seeds of `--long-queue` took over 20 minutes of CPU, which is too much for CI. Seed 24 added 2,018 ms to a stall of 15.4 s.
That looks like [the known tail](bugs/long-queue-tail.md), but was not traced. The other three plots were not tried in that way.
