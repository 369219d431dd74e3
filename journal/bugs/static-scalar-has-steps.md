# Static scalar has steps

**Found by** a tester of the exports.

**How it shows.** A static scalar, text or table has a step dimension in xarray, Zarr and netCDF. So a scalar coordinate becomes a series.

**Cause.** `dataset.cpp` keeps only static fields of boxes free of steps.

**Not fixed.** `test_a_static_scalar_has_no_step_dimension` is expected to fail.
