# Reference date is misread

**Found by** a tester of the exports.

**How it shows.** Some spellings of a reference date, such as `2000-01-01 12` with the calendar `noleap`, give wrong dates in xarray or CDO. That one reads as midnight.

**Cause.** `units.cpp` accepts these forms, and passes the date on as it was spelt.

**Fix.** The date is parsed in its calendar, moved to UTC and written in one spelling.

**Test.** `test_all_readers_take_a_reference_date_alike`.
