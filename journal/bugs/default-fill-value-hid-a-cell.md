# netCDF's default fill value hid a real cell

**Found** in a review of the clients. netCDF's tools showed a `uint16` of 65535 in an export as missing.

**Cause.** They apply a default to every array that names no `_FillValue`.

**Fix.** Such a field is [written in a wider type](../marks-of-no-data.md#netcdfs-default-fill-values), or refused if it has 64 bits. Zarr names an unused fill value to netCDF alone.

**Tests.** `test_no_netcdf_export_lets_a_default_fill_value_hide_a_cell` and the three after it.
