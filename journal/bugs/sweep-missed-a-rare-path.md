# The plain sweep missed a rare path

**Found by** CI. All 5,000 seeds passed, but none rebuilt a record from a stripe in the store.

**Cause.** They had done so 3 times at 1cb09d29 and 13 times at edb1071b. Since then the seeds were drawn anew, and stripes are handed on in more cases. Which of the two counts was not found out.

**Fix.** The path is required of `--lost-stripe`, which took it 93 times in 120 seeds under the same checks. Only the listed paths must be reached, since a counter of time can be zero in that plot. No seed or load changed. Nobody else has reviewed this change.
