# VTK found no cell on a falling axis, and took fill values for data

**Found** by probing an export with latitudes from north to south: 0 for 112.5.

**Cause.** The export wrote the array as it was stored. VTK searches coordinates as if they rose, and has no notion of a fill value.

**Fix.** Each axis is sorted, as stretches of neighbouring cells, so rolled longitudes and negative spacings take the same path as falling ones. The fill value and
`missing_value` become NaN, and integers that have one become floats. VTK's other mark, `vtkGhostType`, hides a point for all of a grid's fields, whose masks differ.

**Tests.** `test_vtk_*` and `test_every_kind_of_cell_without_data_is_nan_to_vtk_and_xarray` in `tests/reader/test_meaning.py`.

**Cost.** None that showed in the time to export four steps of 256³, plain or transposed. A region that crosses the end of its longitudes gets one long cell between its two parts.
