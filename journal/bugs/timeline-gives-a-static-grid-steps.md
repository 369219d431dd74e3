# Timeline gives a static grid steps

**Found by** a tester of the exports.

**How it shows.** A timeline's netCDF export gives a static grid a time axis, so CDO aborts or takes wrong area means. CDO gave 42.8 where each run alone gives 104.9.

**Cause.** `dataset.cpp` keeps a static field free of steps only in a single run, even if all runs have the same values.

**Not fixed.** `test_cdo_weighs_a_timeline_by_the_bounds_of_its_static_grid` is expected to fail.
