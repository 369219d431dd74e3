# The index on `time` broke xarray

**Found** by the tester of the exports: `u * u` raised. The first fix only dropped the index. The tester of that fix found that `sel(time="2000-03")`, which the manual promised,
then raised `KeyError`, and that three assertions had been weakened to match.

**Cause.** xarray 2023.01 can neither align nor swap a dimension with two indexes, and selects only by a coordinate that has one.

**Fix.** `time` has no lasting index, as in the Zarr export. `_xarray_times.py` gives it one for the length of a selection, by wrapping xarray's `group_indexers_by_index`.
A mark in the coordinate's encoding keeps other datasets out of that. xarray 2026.9 selects by any coordinate itself, so the backend tries one selection, and wraps nothing if it works.

| Not chosen | Why |
|---|---|
| One custom index for `step` and `time` | Tried with a stub: xarray refuses `reindex(step=...)`, a product with an ordinary array and `drop_vars("time")` before it asks the index. Nor does `swap_dims` tell an index its new dimension. |
| An index of our own on `time` alone | By reading: `assert_no_index_conflict` counts the indexes on a dimension before it asks any. |
| Subclasses of `Dataset` and `DataArray` with their own `sel` | By reading: many of xarray's functions return the plain classes. |

**Test.** `tests/fields/test_everyday_xarray.py`, and the three assertions of `test_time_and_coordinates.py`, which are as they were.

**Cost.** With an older xarray the backend replaces a private function of xarray for the whole process. `resample(time=...)` and `indexes["time"]` need `swap_dims` or `set_xindex` first,
and `drop_indexes("time")` has nothing to drop, so it raises. A coordinate whose encoding is cleared loses `sel`.
