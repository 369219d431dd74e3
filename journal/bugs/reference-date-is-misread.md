# Reference date is misread

**Found by** a tester of the exports.

**How it shows.** Some spellings of a reference date, such as `2000-01-01 12` with the calendar `noleap`, give wrong dates in xarray or CDO. That one reads as midnight.

**Cause.** `units.cpp` accepts these forms, and passes the date on as it was spelt.

**Not fixed.** `test_a_reference_date_keeps_an_hour_without_minutes` is expected to fail.
