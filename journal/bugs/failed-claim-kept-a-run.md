# A claim that had failed kept a run from another pool

**Found** by a review of the [agreement on S3](../slipping-creates.md), and shown with a server that refuses the last write of a create.

**Cause.** A pool that resumed a parked run voted for its claim, and then could not write the claim itself. When it stopped it saw no claim, and so none to end. The next pool's create took over the vote's bytes, wrote the first pool's claim, and got a conflict. Nothing was lost.

**Fix.** A helper that gives up resuming a run looks for such a vote, finishes the create, and ends the claim like any other.

**What was dropped.** Ending the claim whether or not there is one needs no look at the votes. But in a full store it would fail again and again, ahead of publishing the run's steps.

**Test.** `tests/store/test_unused_votes.py`.

**Limit.** If the store still refuses when the pool stops, the vote stays. Opening the run in that pool again, or `adopt`, mends that and loses nothing.
