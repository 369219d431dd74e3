# A plug-in that hung in many runs stopped every run with a plug-in

**Found** by an independent test of the clients. With 40 such runs on 24 helpers, 29 of 574 steps were published in ten minutes, and none of a run with a sound plug-in.

**Cause.** Each pass put a share on every helper, where all plug-ins had one queue. Time in that queue counted against a share's limit, and a share that had timed out
stayed in it, so the helpers soon worked only on abandoned ones.

**Fix.** Each plug-in has its own turns for merges and threads, and never has all of a helper's threads. A pass begins with three shares, and spreads once the first has
come back. A share that nobody waits for is dropped, and waiting has no limit: a late share is raced instead.

**Test.** `test_a_plugin_that_hangs_in_many_runs_holds_up_no_other_plugin`, which fails without the fix.

**Cost.** A plug-in's pass over more than three shares takes one share's time longer. Two different plug-ins that hang can still take all four threads of a helper.
