# A slow link in a burst that queues for seconds

## Problem

One helper's slow link added about 2 s to a burst of 32,000 blocks of 4 KB on 8 helpers ([final-check.md](final-check.md)). The [budget](one-budget.md) does not end while other
queues are long, and `simulate --burst` is over too soon to show what happens then. `--long-queue` does. Its traces had five causes:

1. **Small blocks left a queue only for a helper that had been idle for 0.5 s.** The slow helper, and the healthy one that sends its copies there, kept their queues until all
   others had finished. One helper then took 437 blocks at once while six stood idle. Or ranks left the healthy helper as slow, and one in seven went to the slow one with four times the budget.
2. **The slow helper drew work.** Its queue was short because ranks had left it, and its rounds were as slow as its copies, so it seemed to have the better disks. A rank shuns
   a helper for 3 s, so it followed the move even if it had left that helper before.
3. **A pause between reports carried grace 1.5 s past the others' end**, not 0.75 s.
4. **News of a queue came late** over a lossy link, and was taken as fresh.
5. **A steadily slow partner was never passed over.** The time after which a copy is hedged follows recent copies. With 80 to 110 ms of delay, up to two healthy helpers ran at half speed, so the loss
   grew with the burst.

## Options

Longest stall in seconds, simulated, with 9 to 24 seeds for each kind of link. Seven healthy helpers take 5.45 to 5.63 s.

| Design | Low rate | Delay | Loss |
|---|--:|--:|--:|
| Old (766d7f8), 9 seeds | 8.54 | 9.09 | 7.62 |
| A busy helper takes up to 0.5 s from a queue that lags, 20 seeds | 6.01 | 6.99 | 8.55 |
| Also cause 2 mended, 24 seeds | 5.97 | 6.61 | 6.33 |
| The same with no limit of 0.5 s, 24 seeds | 5.92 | 7.05 | 6.81 |

These are sweeps of `--long-queue`, which mixes the three. A seed stops once it has added 2 s.

| Design | Seeds | Failed | Most added otherwise, s |
|---|--:|--:|--:|
| Old | 48 | 3 | 1.80 |
| Causes 1 and 2 mended | 48 | 1 | 1.74 |
| Also 3, and a helper with slow copies takes nothing | 60 | 1 | 1.38 |
| Also 4 | 96 | 0 | 1.47 |
| **Also 5** | 96 | 0 | 1.13 |

## Choice

All five are mended. Free moves of small blocks once fed a collapse ([cost-of-waiting.md](cost-of-waiting.md)), so a busy helper takes them only while its own rounds and copies are prompt.
That one test keeps the rule off in an overload, and keeps the slow helper from taking any.

With real processes, 32,000 ranks sent 4 KB every 9 s to 8 helpers, each in a network namespace, on a busy 32-core VM. Files were in memory, and each sync was made to take 6 ms, so
that the burst queued for seconds. The pools ran side by side. Seven healthy helpers took 4.25 to 4.83 s. No send ended in doubt. This kernel could not add plain delay.

| One helper's link | Old, s | Causes 1 to 4 mended, s | All five, s |
|---|--:|--:|--:|
| Healthy, 4 steps | 3.78 to 4.66 | 3.89 to 4.49 | 3.86 to 4.56 |
| 4 Mbit/s | 6.02 | 4.35 | 4.32 |
| 8 Mbit/s, twice | 7.09, 5.70 | 4.94, 4.75 | 4.96, 4.69 |
| 10 and 12 Mbit/s | 6.69, 6.04 | 5.11, 4.87 | 5.53, 4.63 |
| 20, 30 and 50 Mbit/s | 5.73, 5.21, 5.07 | 4.91, 4.99, 4.49 | 4.91, 5.06, 4.42 |
| 15 Mbit/s with a queue of 2 s | 5.05 | 4.78 | 4.96 |
| 3, 8 and 15% loss | 4.28, 5.67, 5.45 | 4.16, 4.59, 4.69 | 4.09, 4.96, 4.74 |

Only the simulation, which has delay, shows a gain from the fifth. With no fault, 40,000 ranks on 48 helpers stalled for 1.72 to 2.30 s in eight steps before, and for 1.73 to 2.33 s after. It was not run on several machines.

## Wrong guesses

- We first blamed late news alone, from the slow helper to its peers. It is the rarest of the five, and the harm is in what the slow helper hears.
- Ignoring an offer of room that came back slowly changed little: 6.76 s against 6.77 s with delay, over 10 seeds.

## Left

A rank that changes its values on each retry can still leave a healthy helper at the end of a burst, and meet the slow one next. One seed added 1.38 s in that way.
In a pool so overloaded that no helper's rounds are prompt, small blocks still move only to idle helpers, and a slow link there was not measured.
