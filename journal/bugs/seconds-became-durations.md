# A field in "seconds" read from Zarr as rounded durations

**Found** by an independent test of the results.

**Cause.** `open_zarr` converts seven plural units by default, and the backend does not.

**Fix.** The export writes the singular, and keeps the original in `declared_units`.

**Test.** `test_durations_and_what_names_no_date_stay_numbers`, which fails without the fix. It cost nothing.
