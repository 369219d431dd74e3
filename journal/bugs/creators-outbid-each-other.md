# Creators outbid each other in a slow S3 store

**Found** by an independent test of the pool's core, with no fault. At 150 ms a request, a new run took 35 to 41 s to open, and 3 s at 598ee29.

**Cause.** Several helpers create the same file when a run opens, and first [agree on its bytes](../slipping-creates.md). One that was outbid paused for 20 ms at first, whatever the store's speed. It then outbid the leader, which needs five more requests. Ballots went to round 17.

**Fix.** The pause adds five times what a request has just taken, and a random part that grows with each try.

**Test.** `AgreeingStore.RacersInASlowStoreLetTheLeaderFinish`, which fails without the fix.

**At 300 ms a request a new run still never opened.** A helper dropped its declaration's outcome after 3 s, and began again. It now waits for up to a minute, unless it drains, and a later call finds the entry. `tests/store/test_slow_opening.py` fails without that.

**What is left.** That run now opens and saves its first step in 10 to 12 s, with ballots up to round 1. At 300 ms it takes 15 to 20 s, and 5 s at 598ee29, so a store that is slower still needs a longer `open_timeout`. Each create still takes six requests more than at 598ee29.
A trace showed 31 requests in a row to declare the run, 20 of them for the owner, the declaration and the claim, and 11 more until its ledger had members. Each of those three files must be decided before the next is proposed, so they cannot overlap. `test_a_new_run_opens_in_the_time_of_25_requests` passes at 598ee29, and is expected to fail.
