# Times far from their reference date broke exports

**Found by** the tester of readers and exports. xarray opened neither Zarr nor netCDF with a time of a million years. With an untimed step beside one in 2397, it read every time as NaT.

**Cause.** Whether xarray can make dates was judged from the reference date alone.

**Fix.** The steps' earliest and latest times count too. Where xarray cannot, they stay numbers for it.

**Test.** `test_times_that_xarray_cannot_decode_stay_numbers`.

## A field's values

A field in `days since 2000-01-01` broke exports likewise. A trial of Debian's xarray showed three more ways: an infinite value, or NaN in a calendar such as `noleap`, keeps it from opening the file,
and a date in 2547 among dates in 2000 reads as 1963, since it takes the array's type from the first and last cells.

**Fix.** The survey takes each step's extremes and gaps from the statistics of fields whose units have "since". One rule then judges the steps' times and the fields.

**Cost.** One more read for each step that has such a field. A field whose dates cross 1678 or 2262 in the standard calendar now stays numbers, even where its first and last cells would have led xarray to cftime.

**Tests.** `test_a_field_s_times_that_xarray_cannot_decode_stay_numbers` and `test_a_field_that_xarray_can_decode_keeps_its_dates`.

**A `missing_value` of 1e20 hid the true maximum,** since statistics counted it. They [no longer do](../marks-of-no-data.md). If an older step's extreme is that number, the field's times stay numbers. The test is `test_a_far_time_is_seen_behind_a_farther_missing_value`.
