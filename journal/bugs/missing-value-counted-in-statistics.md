# A lossless field's `missing_value` counted in its statistics

**Found** in a review of the clients. A mean of 282 was given as 2.5e19, in declared blocks and in whole steps. Features and pictures took the marks for data too.

**Cause.** The codec, which takes the statistics, knew only the fill value.

**Fix.** [One mark stands for all](../marks-of-no-data.md) wherever cells are measured. Stored statistics of earlier releases stay as they are.
A step that such a release had saved in part, or not yet published, was still published with the wrong mean. In its runs, helpers now count a field again if its range of values has the mark.

**Windows** knew their marks as doubles, so they missed a 64-bit `missing_value` such as netCDF's default, and a mean of 5 was -3e18. They now take the same exact marks as statistics.

**Tests.** `test_statistics_and_features_leave_out_every_mark`, `Drafting.BlocksOfAnEarlierReleaseAreCountedAgainIfTheyMayHaveCountedTheMissingValue` and `test_a_missing_value_that_no_double_holds_is_passed_over`.
