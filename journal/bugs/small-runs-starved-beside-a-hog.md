# One slow helper starved small runs beside a large one

**Found** by running more seeds of the simulation: about one `--hog` seed in 60 and one `--long-queue` seed of 100 added over 2 s.

| Cause | Fix |
|---|---|
| The large run's copies to the slow helper held a sender's whole window, in a shared uplink or in a helper that compresses. Freed room went to its older pieces | A run with nothing under way may start a copy, while fewer than three others have any |
| A small raw piece goes with its offer, so nothing says that it has arrived. When it was late it was cancelled, and its hedge met the slow helper | It stays in the race |
| In two domains, a slow helper that says "not now" never rests, so its one fellow took a copy of every block | Copies may share a domain when both are busy. Such records are written at once |
| With saturated disks, a distant helper got 0.5 s for each round trip, and a raw block needs seven | A copy on its way is judged by other copies on theirs |
| A small raw piece has no such wait to judge, and took 1.5 s through a distant helper | It is hedged if that machine has not acknowledged it in 0.15 s, while others answer at once |

**Tests.** The plots, `ARunWithNothingUnderWayPassesOneThatHasTheWholeWindow`, and two cases in `tests/place/routes_test.cpp`. After the first three fixes 400 `--hog` seeds passed, with up to 1.70 s.
After the fourth, 120 seeds of each plot added at most 1.31 and 1.39 s. After the fifth, 240 `--hog` seeds added at most 1.74 s. At 991e1d1, seeds 121 to 1,000 added at most 1.80 s; before the fifth fix, two of them failed.

**Cost.** Up to three more chunks on a sender's link. In a pool whose disks are slow, a copy that is held up on its way is hedged sooner.
