# Runs stayed busy after all helpers restarted with a slow store

**Found** by an independent test of the fixes to sending and handovers. Six helpers served 30 runs with ten open steps each. A relay then delayed each of their S3 requests by 1 s, and all were killed and started again. All 30 runs were still BUSY after 60 s. 598ee29 saved them within 11 s.

**The first guess was wrong.** The logs repeat that a helper has yet to show another that they have the same store, so the anchor seemed to change hands without end. Counted in etcd, it changed once. Those lines all come from the first 10 s, in which the helpers open the store.

**Causes.**

1. The three members of each ledger [took each other's turn](drivers-undid-each-other.md).
2. A blocked writer has its helper look whether the run is still in the store. The helper waits 0.5 s for that, the read stays in the queue, and the writer asks again. Three quarters of all requests were such reads, and each call of a handover waited behind them.

A second guess, that senders which open their run again made those reads, was wrong too. Counting the jobs by type settled it.

**Fix.** After one such look has been late, a helper makes none for 10 s. A writer of a removed run may then be told that much later.

**The anchor could change without end all the same,** once finding a file took over 5 s, as in a store of many slow shards. A helper counted the silence of one anchor against the next, and so ousted that one at once. Now the count starts again with each anchor, the patience grows by twice what the helper's own write took, and these files have threads of their own.

**Tests.** `tests/store/test_slow_restart.py`. Each fails without its fix.

**What is left.** The 30 runs are saved 22 to 35 s after the restart, about twice as late as at 598ee29. Opening the store and proving it take ten requests in a row. A handover with no intact member takes nine more, to rule out a restored etcd, an adoption and a removed run.

**More threads were tried,** in case the runs' requests queued. With 256 in place of 16 for small requests, the last of the 30 runs was saved after 33 and 34 s, against 39 and 38, in two runs each on a busy machine.
The first still took 29 to 30 s, against 31 to 33. So the time is in requests that wait for each other's answers, each of which guards saved data. It was not kept.
