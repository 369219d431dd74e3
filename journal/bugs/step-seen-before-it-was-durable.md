# A reader saw a step that a power loss then took back

**Found** by an independent test of the core, on ext4 with a slow sync. The step was then published again, with the same values and another time.

**Cause.** In a folder, a manifest has its name before the folder is synced. Helpers sync before they trust one, and readers did not.

**Fix.** A created file keeps its temporary name until the sync is done. Whoever reads or lists a file with two names syncs the folder first.

**Test.** `FolderSync.NobodySeesACreatedFileThatAPowerLossCouldTakeBack`.

**Cost.** None outside that window, except that a copy of a store made with hard links costs a sync for each read. A power loss can leave a manifest's temporary name behind.
