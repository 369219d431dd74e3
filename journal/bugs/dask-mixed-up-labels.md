# With dask, one run got another's time and cycle

**Found** by an independent test of the results, with the same call before and after a restart.

**Cause.** xarray names dask's chunks after the call's arguments. Only the fields had names of their own.

**Fix.** Every variable that can be chunked has one. The name is random, so the kind of store makes no difference.

**Test.** `test_dask_tells_apart_the_labels_of_runs_that_the_same_arguments_opened`, which fails without the fix. It cost nothing.
