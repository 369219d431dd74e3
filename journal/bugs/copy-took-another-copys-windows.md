# A copy of a run took another copy's windows

**Found** by the tester of the fixes to upkeep: a run was restored from a copy and went on with other values. Its snapshots were dropped on the first attempt's windows.

**Cause.** Copies share a uid, and any window in the target got a receipt.

**Fix.** A window gets a receipt only if this folder says that it was begun from here. Otherwise the run waits, and `status` says to rename it.

**Test.** `Visit.TakesNoWindowOfAnotherCopyForItsOwn`.

**Still open.** The copy gets its windows only once it is renamed, since both copies want one folder. The tester's script asks for that too, and so still fails. A second folder with a suffix was considered and not built: the name would go on giving the other copy's means, now with no alert, and a visit that had read the old folder's name could still publish there.
Moving the other copy's windows aside, as a namesake's are, has the second fault too: both copies' windows have one uid, which is all that stops a late visit.
`Visit.ExpectedFailureGivesARestoredRunItsLaterWindows` is expected to fail.

**Cost.** One more removal for each window. Windows that an earlier release published are taken on trust.
