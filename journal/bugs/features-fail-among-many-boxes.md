# Features fail among many boxes

**Found by** a tester of values and analysis.

**How it shows.** Features fail with "too many regions" on a level of 140,000 separate boxes, even if it has one region. The same boxes side by side work.

**Cause.** The stitcher keeps each face until its other side comes, which beside a hole never happens.

**Not fixed.** `test_one_feature_is_found_among_many_separate_boxes` is expected to fail.
