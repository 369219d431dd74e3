# A Zarr export that netCDF reads

**Problem.** Debian 12's `ncdump` (netCDF 4.9.0) printed garbage for an export, with status 0. It ignores the compressor and takes the packed bytes for values.

| Tried | `ncdump` |
|---|---|
| zlib, gzip, blosc or lz4 for zstd; zstd or zlib as a filter; with shuffle | Garbage, status 0 |
| Metadata that it might refuse: `order` F, `filters` as `[]`, `dimension_separator`, no fill value | Garbage, status 0 |
| A `dtype` of `float32` | It crashes. That is not Zarr, and would shut out netCDF builds that have the filter |
| A text array beside the others | It crashes |
| An empty array in a group of its own | "NCZarr error", status 1. netCDF 4.10.1 with the filter reads the right values, and xarray does not show the group |
| No compressor | Right |

**Choice.** Chunks are uncompressed, as VTK's files are, and `--compress` gives the old ones, with that empty array. The price is room: zstd made exports of six real fields at
`rel_error=1e-3` 2.9, 4.1, 8.7, 12, 14 and 69 times smaller. A large export is noticed at once and a wrong number is not, and the store holds the compact copy.

**Fill values.** netCDF takes no mask from the array's `fill_value`. With a bare `_FillValue` attribute it guesses the type from the JSON: the mask worked only where
the guess was the array's type, and otherwise `nccopy` failed. `_NCZARR_ATTR` gives the types, and xarray hides it. netCDF 4.9.0 does not know its lower-case spelling.

**Scalars.** It crashes on an array of shape `[]`. So a static scalar has the shape `[1]` in its own files, and none in the consolidated metadata.

**Left.** That version shows `µm` as `u00b5m`, since it has no `\u` escapes. Zarr's Python reader needs ASCII metadata, so they stay.
