# A slow link added just over 2 s to a long burst

**Found** by a sweep of `simulate --long-queue`. Seeds 98 and 118 of 120 failed `stall_is_under_two_seconds`: a stall of 13.0 s became 15.0 s, and one of 11.9 s became 14.0 s.

**Cause.** Both had thousands of private uplinks with tiny blocks that helpers compress, as about one seed in 25 has. The last ranks changed their bytes after each BUSY, so every attempt began afresh and had one second.
The queue had taught them to wait up to 2 s for a helper, since two slow helpers are no single fault. But for raw blocks they can be, because both may wait to place a second copy on the faulty one.
An offer that no machine acknowledged was to be hedged early, if the sender's own link was known to be quick. Only a quick receipt or vote showed that, and a queue gives neither.

**Fix.** Any prompt answer, even "not now", shows a quick link. With one, a small raw piece gets its first hedge after 0.5 s at most, whatever others have taken.

**Test.** `ASmallRawPieceIsHedgedInTimeForItsAttempt` and `ARefusalShowsThatTheSendersLinkIsQuick` failed before. Any change draws the seeds anew, so the plot was also forced into the failing kind of load, at half its size:

| | Seeds | The fault added 1 s or more | Over 2 s | Most | Mean |
|---|--:|--:|--:|--:|--:|
| Before | 126 | 16 | 3 | 2.3 s | 0.47 s |
| After | 127 | 6 | 0 | 1.6 s | 0.34 s |

That makes the failure rarer, and does not prove it gone: a rank that begins afresh each second can still be unlucky twice.

**Cost.** When every disk takes over 0.5 s, such a piece of up to 128 KiB is sent once more.

**Tried without a clear gain.** The wider evidence of a quick link alone left 1 of 48 seeds over 2 s, against 2 of 48. Hedging helpers' unacknowledged second copies early as well was no better than noise, and would send bytes again on a full link.

**A seed shows it again.** After other fixes had drawn the seeds anew, seed 98 of `--long-queue` added 2,057 ms. A private uplink asked the helper with 53 ms of delay for its prepare, so the commit was put off to the next attempt.
That rank changes its values after each BUSY, and so had to queue once more. Seed 24 of `--hog` later showed the same.

So a block whose values have changed before is no longer put off. Its commit may then have only 0.9 s, as a second attempt's always could. That removes one way to lose an attempt, and such a rank can still lose one to a hedge.

**A plot now aims at it.** In `--long-tail`, 732 private uplinks send raw blocks of 64 KB to three helpers, and a fourth has 200 ms of delay. Each row is of 20 seeds:

| After BUSY, ranks | Stall without the fault | The fault added over 2 s | Most |
|---|--:|--:|--:|
| Send the same bytes | 7.8 to 8.9 s | 0 | 1.3 s |
| Mostly change them | 14 to 17 s | 12 | 4.3 s, and 4.9 s in another draw |

So for such ranks it is neither rare nor small. Each of their attempts begins afresh, and one that meets the slow helper is likely to be lost. This is not fixed.
`simulation.long_tail` expects one of 20 seeds to show it, and allows 10 s at most.

**Late disks excused a slow link.** In seed 112 of `--long-queue`, a private uplink waited 6.7 s for 4 KB to reach the helper with a link of 290 KB/s. A piece gets twice as long after each hedge, so that it gets through a slow link of its sender's. But most of this piece's hedges had been for receipts from busy disks.
Now only hedges of copies that had not arrived lengthen the wait for bytes on their way. `LateDisksEarnASlowLinkNoTime` is the test.
