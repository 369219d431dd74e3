# Lazy slices with a negative stride gave other cells

**Found** by an independent test of the results.

**Cause.** Debian 12's xarray turns such a slice into an ascending one for the backend, and rounds its start wrongly. The first report blamed strides below -2, but some slices with -2 were wrong too.

**Fix.** The backend takes slices as they are, and uses xarray's adapter only for pointwise indexes.

**Test.** `test_lazy_slices_with_negative_strides`, which fails without the fix. Of 5,000 random chains of selections none was wrong; one, with a lazy transpose, raised an error. It cost nothing.
