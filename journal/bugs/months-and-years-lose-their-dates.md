# Months and years lose their dates

**Found by** a tester of the exports.

**How it shows.** CDO finds no dates in a netCDF export whose times are in months or years since a date. It dates every step 0000-00-00.

**Cause.** The export rewrites `months since` as `months after`.

**Not fixed.** `test_cdo_dates_steps_that_are_counted_in_months` is expected to fail.
