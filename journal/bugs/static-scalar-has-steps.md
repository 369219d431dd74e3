# Static scalar has steps

**Found by** a tester of the exports.

**How it shows.** A static scalar, text or table has a step dimension in xarray, Zarr and netCDF. So a scalar coordinate becomes a series.

**Cause.** `dataset.cpp` keeps only static fields of boxes free of steps.

**Fix.** Every kind of static field is kept free of steps. Zarr and netCDF can now write an array with no axes.

**Test.** `test_static_scalars_texts_and_tables_have_no_step_dimension`.
