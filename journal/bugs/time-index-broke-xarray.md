# The index on `time` broke xarray

**Found** by the tester of the exports: `u * u` raised.

**Cause.** xarray 2023.01 can neither align nor swap a dimension with two indexes.

**Fix.** `time` has none, as in the Zarr export. One custom index for both was considered, but `swap_dims` does not tell an index its new dimension.

**Test.** `tests/fields/test_everyday_xarray.py`. Two tests in `test_time_and_coordinates.py` now swap the dimension before they select.

**Cost.** `sel(time=...)` needs `swap_dims` or `set_xindex` first.
