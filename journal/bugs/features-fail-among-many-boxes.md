# Features failed among many separate boxes

**Found** by a tester of values and analysis. 140,000 boxes with one region failed as too many regions.

**Cause.** Each face beside a hole was kept, also if no region touched it.

**Fix.** Such faces are given up once the limit is reached.

**Test.** `test_one_feature_is_found_among_many_separate_boxes`.

**Cost.** None.
