# Derived values beyond float32 miss their bound

**How it shows.** A density of 1e-24 in float32, as in cgs units, has the derived `rho**2` of 0, with a stated pointwise error of 0.001. The square of 1e20 is infinite, with any bound.

**Cause.** The result of float32 fields is float32, and its stated rounding assumes normal numbers. The sums are in float64, so a factor in the expression avoids it.

**Still open.** A type that is chosen in each step would make xarray leave the field out. Refusing the step would lose a whole field for a tail of tiny values.
The type should be the user's to choose, and a step should state an absolute bound where it cannot keep a pointwise one.

**Test.** `test_a_derived_value_beyond_float32_keeps_the_stated_bound`.
