# Repair yielded for longer than P1 allows

**How it shows.** While the store is down or slow, P1 lets a second helper go 2 s after the first, and three times as long again as a link needs for what the first held.
On the simulated clock, with a store that hangs, a helper that held 1.5 s of a link is lost in a burst. Its partner goes 7 s later, and 106 of their 150 blocks are destroyed.
None is if intake is not pressed, or if repair never yields.

**Cause.** [Repair's share](../repair-shares-the-links.md) is a tenth of the links for up to 10 s, however little it has to move. It ends only if the store answers with an error.
Ending it also when `WriteBack::is_stuck()` loses as many: a burst holds write-back up, so nothing has been asked of the store.

**Fix.** Repair no longer yields: the change was reverted, and a loss in a burst again adds seconds to the stall. It could yield for only as long as the promise leaves, which is about twice what its own work needs.
That takes a safe estimate of the link's rate, which a helper does not have. [A repair from the sender](../repair-from-the-sender.md) needs no such trade.

**Test.** `Repair.HelpersMayBeLostInTurnInAPressingBurstWhileTheStoreHangs`. The loss has not been shown on real processes.
