# One netCDF file that CDO and NCO read rightly

CDO and NCO refused every form of the results. The trials below used CDO 2.1 and netCDF 4.9.0, as in Debian 12.

## What the tools need

| Tried | Seen | Chosen |
|---|---|---|
| `time` with no units, or with `1` | CDO shows and writes 0 for every time. With `1` it also complains. | Units come from the user, and the export says when there are none. |
| `time` with the units `s` | 0, 0.25 and 50.5 came back as 0, 0 and 50. | Not a default: the solver's units are unknown, and CDO still loses fractions. |
| `coordinates = "cycle"` on each variable | CDO warns in every command. | A global `coordinates`, which xarray reads too. |
| `axis` on the axes of space | CDO reorders an array indexed `[x, y, z]`, and takes a line along z for levels. | Only time has `axis`. |

Two choices were made from the tools' known limits, without a trial of the other way. Components are separate variables, since
CDO has time and three axes only. Every cell without data is one finite `_FillValue`, since NCO's arithmetic knows neither NaN nor
`missing_value`. The test compares both tools' means with xarray's.

## A program of its own

Preloading libnetcdf took `tidepool --version` from 19.2 to 21.3 ms of CPU and from 15.4 to 17.4 MiB (40 runs each, once, on a busy
machine). That is little, but every helper's node would also need both libraries. So `tidepool-netcdf` is the export command
linked a second time, and `tidepool` replaces itself with it.

## Compression

Deflate is the one filter that every reader has, and HDF5 runs zlib on one thread. So netCDF only lays the file out, and
chunks are shuffled and deflated with ISA-L on the threads that decode them. Two steps of 512³ float32 (1,024 MiB), on three shared cores:

| Way | Time | Memory | Size |
|---|---|---|---|
| `nccopy -d1 -s` from a plain Zarr export, which is the library's own path (once) | 28 s | 1,094 MiB | 643 MiB |
| `export --netcdf` (three runs) | 2.3 to 2.9 s | 59 MiB | 740 MiB |
| `export --zarr`, uncompressed (three runs) | 2.2 to 4.8 s | 48 MiB | 1,025 MiB |

The file is 15% larger than zlib's, for a tenth of the time. A chunk is a few planes of a tile, since CDO reads a level at a time.

## Failures

With no room, netCDF reported "Permission denied" or "HDF error", so the message takes the cause from `errno`. netCDF also
parses paths as URLs, so it is given the claimed file by its descriptor, and never the user's text.
