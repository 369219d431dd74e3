# Derived values beyond float32 miss their bound

**How it shows.** A density of 1e-24 in float32, as in cgs units, has the derived `rho**2` of 0, with a stated pointwise error of 0.001. The square of 1e20 is infinite, with any bound.

**Cause.** The result of float32 fields was float32, and its stated rounding assumed normal numbers. A bound below float32's spacing was not kept either: the step stated a looser one.

**Fix.** Every derived field is float64, in which it was already computed. The narrowing and its share of the bound are gone.
With a bound, the stored size depends on the bound and not on the type. A lossless result takes over twice the room, and readers get twice the bytes.

| Lost | Why |
|---|---|
| A type for each step | xarray and the exports leave out a field whose type changes. |
| float32 by default, and a looser stated bound where it does not fit | The default would still give 0 or infinity. |
| Refusing the step | It loses a whole field for a tail of tiny values. |

**Test.** `test_a_derived_value_beyond_float32_keeps_the_stated_bound`.
