# The page showed one run's results under another's name

**Found** by an independent test in a browser, with a slow store: after a click on a simulation, the former one's statistics and pictures stayed for 6 s. Filtering left them too.

**Cause.** The name changed at once, and the results only when the store had answered.

**Fix.** Choosing another run or field clears the results and cancels their load. The chosen run is always one that passes the filter. The page now needs a browser with `AbortSignal.any`.

**Test.** `test_a_slow_store_never_leaves_one_runs_results_under_anothers_name`.
