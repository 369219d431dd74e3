# A helper that had become the oldest counted only a part of a quota

**Found by** CI: `test_a_quota_stays_used_up_when_the_oldest_helpers_drain[3]` failed once.

**How it shows.** All accountants drain within a second. In eight copies of that test on three cores, 2 to 18 more blocks were then saved, after the 66 that reached the quota. Slow syncs hid it, since the drain then outlasted the gap.

**Cause.** The oldest helper looks at the store unasked. Its look was thus newer than anything that helpers had heard, so it took nothing over. It answered each report with the sum of those so far, and all have reported only after a second.

**Fix.** A helper's first report to an accountant hands over the count that it has just had from another. That stands for two seconds. Later reports hand over nothing, so accountants cannot keep each other's count up. In 24 copies, 0 to 2 more blocks were saved.

**Test.** `Account.OneThatHasLookedAtTheStoreStillTakesOverTheCountOnce`.

**Cost.** A deletion just before such a change may be noticed two seconds later.
