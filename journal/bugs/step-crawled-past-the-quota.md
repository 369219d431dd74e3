# A step that was let past the quota crawled

**Found by** CI, at 773c3c0f. [The fix for dead attempts](dead-attempt-fills-the-quota.md) had it from the start.

**How it showed.** The test of that fix waited over 20 s for its step, while the writer was told to delete results that it did not have.

**Cause.** A step goes on if next to nothing of the user's can be deleted. A pack that had left its queue, and was not yet measured, counted as used and not as
waiting, and so as deletable. Each part of 8 MiB thus shut the step out again until the next measurement.

**Fix.** The accountant remembers the step that it let through, until the user has twice the quota. In eight runs, four at a time on four cores and six of them with
short pauses of helpers, the step's end took 7 to 21 s before, and at most 4 s after.

**A bug that this caused.** Its tester raised the quota and filled it with published steps, and the old step still passed. The turn now ends once the user is under the quota.

**Tests.** `Account.AStepThatWasLetPastTheQuotaKeepsItsTurnUpToTwiceThat` and `Account.ItsTurnEndsOnceTheUserIsUnderTheQuota`. The test that failed is unchanged.
