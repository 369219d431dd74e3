# A lossless field's `missing_value` counted in its statistics

**Found** in a review of the clients. A mean of 282 was given as 2.5e19, in declared blocks and in whole steps. Features and pictures took the marks for data too.

**Cause.** The codec, which takes the statistics, knew only the fill value.

**Fix.** [One mark stands for all](../marks-of-no-data.md) wherever cells are measured. Stored statistics of earlier releases stay as they are.

**Test.** `test_statistics_and_features_leave_out_every_mark`.
