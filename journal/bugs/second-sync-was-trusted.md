# A sync after a failed one was taken for proof

**Found** by an independent test of the core, on ext4 without a journal. The sync of a manifest's folder failed, a second succeeded, the votes went, and a power loss took the step.

**Cause.** After a failed write the folder's block is no longer dirty, so the second sync wrote nothing.

**Fix.** The writer notes the file in `.unsynced/`. Whoever next vouches for the folder writes the file again first. A new folder whose parent's sync failed is removed and made anew.

**Tests.** `FolderSync.AFileWhoseSyncFailedIsWrittenAgainBeforeAnyoneVouchesForIt` and `AFolderWhoseSyncFailedIsMadeAnew`.

**Cost.** One more look for each such sync. Another process is not covered between the failure and the note, or if the disk does not even take the note into its cache.
Removing the manifest instead was rejected, since another helper may have seen it.
