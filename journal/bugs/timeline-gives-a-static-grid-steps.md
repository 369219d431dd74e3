# Timeline gives a static grid steps

**Found by** a tester of the exports.

**How it shows.** A timeline's netCDF export gives a static grid a time axis, so CDO aborts or takes wrong area means. CDO gave 42.8 where each run alone gives 104.9.

**Cause.** `dataset.cpp` keeps a static field free of steps only in a single run, even if all runs have the same values.

**Fix.** A static field that CF's attributes name as part of a grid has no steps if all runs send the same values, and `--field` takes it along. Other static fields keep their steps, so that opening a timeline need not read them. Coordinates that do change are named in the file's attribute `coordinates`, where xarray finds them and CDO does not.

**Test.** `test_cdo_weighs_a_timeline_by_the_bounds_of_its_static_grid`, `test_cdo_reads_a_timeline_whose_curvilinear_grid_changes`.

**Cost.** Opening a timeline reads those fields from each run.
