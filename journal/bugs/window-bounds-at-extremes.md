# Tiny and huge values broke a window's bound

**Found** by the tester of open leads: the maximum of a lossless `as_float32` field near 1e-42, and a variance of 1e308 that read as infinite.

**Cause.** Rounding to float32 was taken for a share of the value, also below the normal numbers. The sum of squares overflowed before it was divided.

**Fix.** The share is of the smallest normal number at least. Squares are summed times 2^-17, which is exact.

**Test.** `test_extreme_values_keep_their_bounds`.

**Cost.** A multiplication for each value of a variance.
