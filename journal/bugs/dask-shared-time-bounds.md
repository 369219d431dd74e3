# Dask shared two datasets' `time_bounds`

**Found by** a tester of the connectors.

**How it shows.** Two runs of windows that were opened with the same arguments and `chunks` got one run's `time_bounds`: 2050 for 2000.

**Cause.** Decoding the dates replaced that variable after each had got its own name for dask. With xarray 2026.9 every coordinate lost its name likewise, and `time` was chunked, so `groupby` failed.

**Fix.** The names are given last, and our classes of variable outlast `to_base_variable`.

**Test.** `test_dask_keeps_the_time_bounds_of_two_runs_apart`.
