# Times far from their reference date broke exports

**Found by** the tester of readers and exports. xarray opened neither Zarr nor netCDF with a time of a million years. With an untimed step beside one in 2397, it read every time as NaT.

**Cause.** Whether xarray can make dates was judged from the reference date alone.

**Fix.** The steps' earliest and latest times count too. Where xarray cannot, they stay numbers for it. The values of a field with a date's units are not looked at.

**Test.** `test_times_that_xarray_cannot_decode_stay_numbers`.
