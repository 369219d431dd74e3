# Months and years lose their dates

**Found by** a tester of the exports.

**How it shows.** CDO finds no dates in a netCDF export whose times are in months or years since a date. It dates every step 0000-00-00.

**Cause.** The export rewrites `months since` as `months after`.

**Fix.** A date that xarray cannot decode is written with "Since". CDO ignores the case, and xarray leaves the numbers alone, where "since" would keep it from opening the file at all. That also mends exports with an unknown calendar, or with `noleap` and a step without a time, which did not open.

**Test.** `test_cdo_dates_steps_that_are_counted_in_months`, `test_times_that_xarray_cannot_decode_stay_numbers`.
