# Features of whole steps ignored a stretched axis

**Found** by a tester of values and analysis. A centroid lay at y = 21.5 on an axis from -0.96 to 0.96.

**Cause.** The assembler does not know of coordinates in another step.

**Fix.** The reader, which does, restates such features in cells. That also mends stored steps.

**Test.** `test_features_on_a_stretched_grid_are_given_in_cells`.

**Cost.** None.
