# Valid range masks lossy cells

**Found by** a tester of the exports.

**How it shows.** In a netCDF export, `valid_range` masks lossy cells that were sent at its limit. CDO gave a mean of 0.26 for 0.48.

**Cause.** The range is not widened by the error bound.

**Fix.** The limits are widened by the error bound, and the declared ones kept as such as `declared_valid_range`. Clamping the values instead would have made the export differ from the reader.

**Test.** `test_a_valid_range_masks_no_lossy_cell_that_was_sent_within_it`.
