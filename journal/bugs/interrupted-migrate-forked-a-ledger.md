# An interrupted `migrate` left a second ledger

**Found** by a tester of the operator's tools. `migrate --without-missing` was killed between the journals and the store, and repeated with every folder. Two groups then had a decided epoch of one number, and the one with fewer votes could win.

**Cause.** Copies are written as sealed, which counts as decided, before the link. The members depend on the folders given, and a repeat left the first attempt's copies in place.

**Fix.** Before it writes any link, `migrate` removes from every folder what earlier attempts wrote for runs that have none. It syncs the other entries to a new segment first. The old votes are still there at that time.

**Test.** `test_a_repeat_with_more_folders_leaves_one_ledger` in `tests/cli/test_migration_faults.py`.

**A folder that the repeat lacks** keeps its copy. That has another id than the link, so it [counts as abandoned](abandoned-epoch-ended-a-restored-run.md). An epoch numbered 1 would not, so a migration's is at least 2.
The test is `test_a_repeat_without_some_folders_leaves_one_ledger`.
