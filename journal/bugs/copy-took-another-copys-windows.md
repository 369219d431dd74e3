# A copy of a run took another copy's windows

**Found** by the tester of the fixes to upkeep: a run was restored from a copy and went on with other values. Its snapshots were dropped on the first attempt's windows.

**Cause.** Copies share a uid, and any window in the target got a receipt.

**Fix.** A window gets a receipt only if this folder says that it was begun from here. Otherwise the run waits, and `status` says to rename it.

**Test.** `Visit.TakesNoWindowOfAnotherCopyForItsOwn`.

**That left** the copy without windows until it was renamed, since both copies had one uid and wanted one folder.

**How it ended.** An older copy goes on only after `tidepool restore`, which gives it [a new uid](../one-layout.md), and so windows of its own. It copies those of which the copy has receipts. The test is `test_a_restored_run_has_its_own_windows_and_gets_the_later_ones`.

**Cost.** One more removal for each window. Windows that an earlier release published are taken on trust.
