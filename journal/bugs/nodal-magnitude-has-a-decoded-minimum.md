# A nodal field's least magnitude was not the raw one

**Found** by a tester of open leads. In a lossy nodal field with holes, a low quantile also passed its stated error.

**Cause.** Such a field is counted again from decoded values. Its extremes were only widened to the raw ones, and the errors of quantiles ignored the codec's.

**Fix.** The extremes are the raw ones, and the errors of quantiles include the bound. That also mends stored steps.

**Test.** `test_the_figures_of_a_lossy_nodal_level_hold_for_the_raw_values`.

**Cost.** None.
