# A float32 fill value in a float64 field was taken for data

**Found** with a field that declared 1e20 and held 1.00000002e20. `rel_error` came to 1e17, and every real cell read as 0.

**Fix.** Each mark of a float64 field has at most one twin in the other precision. With an error bound, the rank replaces it by the mark before it takes the block's digest, so the codec,
analyses, plug-ins and every reader go on knowing one number. It costs a scan of the block if the mark has a twin, and a copy of each chunk that holds one.

**Not chosen.** Refusing the block would end a job whose meaning is plain. Taking every number that rounds to the same float32 would swallow real data near -999 or 0.

**The first rule went too far.** With a fill value of 999999999, a lossless field lost its cells of 1e9, which is that number's float32. A twin such as
1.00000002004e20 can only have come through float32, and a round one need not have, so a round one stays data.

**Tests.** `test_a_fill_value_in_the_other_precision_is_no_data`, and `test_values_that_are_only_near_the_fill_value_are_data`.

**A lossless field lost the twin's bits** at first, so that `values == fill` would find every such cell. It now keeps them, and [statistics, xarray and exports know the twin](../marks-of-no-data.md). Programs use `mask()`.
The test is `test_a_lossless_field_keeps_the_fill_value_s_other_precision`. Blocks that are already stored stay as they are.
