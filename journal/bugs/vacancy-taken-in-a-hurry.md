# A vacancy was taken in a hurry

One of 2,500 seeds of `--striped` left a send in doubt with one faulty helper. In a resize only two helpers were active, for 17 ms. A driver lost a target, chose again, and opened the run with two members.
One of them was killed 48 ms later, before the vacancy was filled. Two members cannot decide a successor without each other, so the run waited. While etcd was the judge, one of two had been enough.

Now an install that loses a target never settles for fewer, and a driver that finds only two waits 0.2 s and chooses again. The plot `--refill` makes that moment common: 41 of 547 seeds failed before, and none of 1,000 after.
The cost is 0.2 s for each open or handover in a pool that really has two helpers. A helper that takes longer to join still leaves a vacancy for that long.

**What was left.** If one of two members died, the run waited for it or for `forget`. The store now [judges the survivor's successor](../members-are-never-reused.md#a-ledger-with-only-a-quorum): `test_a_ledger_of_two_goes_on_without_one`.
