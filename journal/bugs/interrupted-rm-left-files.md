# An interrupted `rm --all` could not be repeated

**Found** by the tester of windows and deletion: once the run was marked as deleted the command refused it, and its digests and attributes counted against the quota for good.

**Cause.** Those files go after the mark, and nothing opened a run that had it.

**Fix.** `rm --all` finds a deleted run that has files left, and a visit removes them too.

**Test.** `Order.ToRemoveARunCanBeRepeatedAfterACrashAnywhere`.

**Cost.** None.
