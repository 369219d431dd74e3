# Whether an analysis failed depended on the pool's size

**Found** in the project's own measurements, near the memory limits of features, and stated as a limit.

**Cause.** A field was cut into as many shares as the pool had helpers, and merged as they came back. What a share or the merge had to hold changed with both.
So did the sum of a plug-in's outputs.

**Fix.** `share_out` no longer knows the pool: it makes 32 shares, within the same bounds on a share's size. They are merged in their order.

**Test.** `tests/publish/shares_test.cpp` holds the shares to a function of the step. `test_pools_of_two_sizes_cut_a_field_into_the_same_shares` has a plug-in count them on real pools, and
fails on 598ee29. `Features.FailWithTheCauseWhenBordersOutgrowAShare` takes one share past its limit. No test does both at once, which needs 17 GB of noise.

**Cost.** A field of under 8 GiB uses at most 32 helpers, not 64, and a small pool merges more shares than before. A plug-in's mapping waits for the share before it.
