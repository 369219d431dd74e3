# The plain sweep missed a rare path

**Found by** CI. All 5,000 seeds passed, but none rebuilt a record from a stripe in the store.

**Cause.** They had done so 3 times at 1cb09d29 and 13 times at edb1071b. Since then the seeds were drawn anew, and stripes are handed on in more cases. Which of the two counts was not found out.

**Fix.** The path is required of `--lost-stripe`, which took it 93 times in 120 seeds under the same checks. Only the listed paths must be reached, since a counter of time can be zero in that plot. No seed or load changed. It has [been reviewed](../restored-checks.md#a-review-of-the-last-changes).

**Paths that hang on luck.** `--coverage` now says in how many seeds each path was taken, since one seed often takes it many times. Of 5,000 plain seeds, 7 took `slow_assembler_yielded`, which no sweep required.
`--slow-mount` now aims at it and requires it: 75 of 120 seeds take it. The rarest that a sweep requires are `stripe_left_in_store`, in 13 of 5,000 and in 9 of 800 with two failures, and `record_shrunk`, in 14 of 5,000.
So about one fresh draw in 8,000 would miss one.
