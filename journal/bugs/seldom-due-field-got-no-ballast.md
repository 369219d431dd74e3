# A field that is seldom due got no ballast

**Found by** the tester of the fixes for room and quotas.

**How it shows.** With `every=10` and one rank ahead, later steps took 84 MB of 100 beside 16 MB of ballast, and the next step never fitted.

**Cause.** [A fix](ballast-fills-the-store.md) took unlisted steps to be like the median, which was zero.

**Fix.** Declared runs keep the estimate that errs high, and whole steps take the mean.

**Test.** `test_ballast_grows_with_a_field_that_is_seldom_due`.
