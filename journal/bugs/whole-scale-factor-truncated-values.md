# A whole `scale_factor` truncated values

**Found by** a tester of the connectors.

**How it shows.** With xarray 2026.9, floats with a `scale_factor` of 100 read as integers: 0.25 gave 0.

**Cause.** That xarray unpacks to the attribute's type, as CF says, and we passed an integer on as one.

**Fix.** `scale_factor` and `add_offset` are always floats in xarray, Zarr and netCDF.

**Test.** `test_a_whole_scale_factor_truncates_nothing`.
