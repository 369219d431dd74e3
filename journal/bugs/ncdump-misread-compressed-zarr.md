# `ncdump` misread a compressed Zarr export

**Found by** a review of the project's records, and repeated by a tester of the exports.

**How it shows.** Debian 12's `ncdump` prints garbage, with status 0, for an export with `--compress`.

**Cause.** netCDF 4.9.0 ignores the compressor.

**Fix.** Such an export has an empty array, for which that version [refuses it](../zarr-for-netcdf.md).
Two faults of others' programs have no fix here. That version knows no `\u` escapes, while Zarr's Python reader takes only ASCII. CDO keeps times in whole seconds.

**Test.** `test_ncdump_reads_compressed_zarr_rightly_or_fails`.
