# A timeline was unpacked with its newest run's scale

**Found** by an independent test of the results: 300 K read as 470 K.

**Cause.** An array has one set of attributes, and the runs were not compared in those that xarray applies.

**Fix.** xarray and Zarr refuse a timeline whose runs differ in `scale_factor`, `add_offset`, `missing_value` or `calendar`. VTK still takes it, since each image has its own run's.

**Test.** `test_a_timeline_is_never_decoded_with_another_runs_attributes`, which fails without the fix. It cost nothing else.
