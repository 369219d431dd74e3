# A copy of a run took another copy's windows

**Found** by the tester of the fixes to upkeep: a run was restored from a copy and went on with other values. Its snapshots were dropped on the first attempt's windows.

**Cause.** Copies share a uid, and any window in the target got a receipt.

**Fix.** A window gets a receipt only if this folder says that it was begun from here. Otherwise the run waits, and `status` says to rename it.

**Test.** `Visit.TakesNoWindowOfAnotherCopyForItsOwn`.

**Still open.** The copy gets its windows only once it is renamed, since both copies want one folder. The tester's script asks for that too, and so still fails.

**Cost.** One more removal for each window. Windows that an earlier release published are taken on trust.
