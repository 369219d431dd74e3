# Calls over all steps failed beside `keep_last`

**Found** by the tester of stress: 1 to 4% of `series` and `statistics` calls raised `KeyError`, as did some exports and opens in xarray.

**Cause.** They listed the steps, and then read them as if the caller had named each.

**Fix.** They begin again if a listed step has gone, up to 20 times.

**Test.** `test_a_series_leaves_out_a_step_that_goes_while_it_is_read` and `Removal.MakesAnExportBeginAgain`.

**Cost.** A call that is always slower than the run's expiry still fails.
