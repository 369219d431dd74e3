# `missing_value` masked nothing in a field with an error bound

**Found** by an independent test of the results: a mean of -238.5 for 15.

**Cause.** The codec keeps only the fill value exact.

**Fix.** A new run is refused unless such a field's `fill_value` is the same number. The check is where the store first gets a declaration, not in `normalize`, so stored runs still open and go on. For those, xarray and `export` warn.

**Test.** `test_missing_value_masks_exactly_its_cells_or_is_refused`, which fails without the fix.

**Cost.** Such a program must add `fill_value`. Taking `missing_value` for the fill value in silence would have changed its statistics and the holes' value, and could not serve a field with both.
