# A list of overlapping blocks did not fit in etcd

**Found** by an independent test of access and limits. A step of 345,000 blocks that all overlapped could not be closed, and its helpers assembled it again and again.

**Cause.** A step's problem listed every block at fault, and went into the run's entry, which etcd limits to 1.5 MiB. Lost blocks had the same list. The check of the
tiling also ran on the event loop.

**Fix.** The assembler, which makes every such problem, keeps the first 4,096 blocks; the message has the full count. The rest of an entry is bounded by the limits
on a declaration. The manifest is built and checked on a worker thread.

**Test.** The last of `tests/cli/test_extreme_runs.py`, which fails without the fix. The first case now closes in 8 s.

**Cost.** Of more than 4,096 lost blocks in one step, `status` names the next ones once the first have been sent again.
