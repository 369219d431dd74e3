# A commit ended in doubt on a full link

This is not fixed.

**Found** by CI at 9c6e343: seed 20 of `simulate --wide-private` failed `one_fault_leaves_no_doubt`. The plot's 120 seeds had passed at 02c75d5, and this seed passes at 4e36b4e without the change in `commit-waited-twice-for-one-helper.md`.
Which commit made the difference, and whether by more than drawing the seed anew, is not known.

**How it showed.** 320 private uplinks filled one narrow link, and most of the pool began to drain. A rank committed 0.2 s later. It sent the commit to another helper every 50 ms, and none answered within its second.
A request for the view took 0.56 s at that time, so the link was probably queued with the ranks' retries. The rank heard IN_DOUBT, and sent the block again.

**Test.** The seed is in `tests/simulation/expected_failures.txt`, with its limits unchanged. No fix has been tried.
