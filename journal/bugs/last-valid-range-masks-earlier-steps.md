# Last valid range masks earlier steps

**Found by** a tester of the exports.

**How it shows.** A netCDF export puts the last step's valid range on all steps, which can mask good cells. There is no warning.

**Cause.** `survey.cpp` does not refuse a change of `valid_min`, `valid_max` or `valid_range`, and the last one wins.

**Fix.** The limits are the widest of any step, or none if a step has none.

**Test.** `test_a_later_valid_range_masks_no_earlier_step`.

**Cost.** A cell outside only its own step's limits is not masked, as it is not by our reader.
