# A negative scale swapped a window's extremes

**Found** by the tester of windows and deletion: in xarray, `t_min` read as the maximum.

**Cause.** The extremes were those of the stored numbers, and the result kept the field's `scale_factor`.

**Fix.** Under a negative scale the minimum takes the highest stored number.

**Test.** `test_a_negative_scale_keeps_the_extremes_apart`.

**Cost.** Windows that are already published stay swapped.
