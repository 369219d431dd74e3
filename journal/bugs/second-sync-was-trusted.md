# A sync after a failed one was taken for proof

**Found** by an independent test of the core, on ext4 without a journal. The sync of a manifest's folder failed, a second succeeded, the votes went, and a power loss took the step.

**Cause.** After a failed write the folder's block is no longer dirty, so the second sync wrote nothing.

**Fix.** The writer notes the file in `.unsynced/`. Whoever next vouches for the folder writes the file again first. A new folder whose parent's sync failed is removed and made anew.

**Tests.** `FolderSync.AFileWhoseSyncFailedIsWrittenAgainBeforeAnyoneVouchesForIt` and `AFolderWhoseSyncFailedIsMadeAnew`.

**The note came too late** for a helper that synced between the failure and the note, or if the disk did not take the note. But a created file has two names until its writer has succeeded or has left the note.
So a process that has seen two names looks again when it vouches, and writes the file again if it still has them. The test is `FolderSync.SoIsOneWhoseWriterHasYetToNoteTheFailure`.

**That brought a deleted step back,** as a tester of the fix found: `rm` came while a slow helper wrote its copy. The copy is now exchanged only for the very file that was read. The test is `FolderSync.WritingAgainUndoesNoDeletionOrChange`.

**What is left.** That gap stays for packs, which are renamed into place, and for any file in a store with no room for a copy of it. Failing there instead would keep `rm` from freeing a store after a helper was killed in a create.
A lock from the rename to the note would let one paused helper hold up a step.

**Cost.** One more look for each such sync. After a sighting, a listing, and up to 50 ms.
Removing the manifest instead was rejected, since another helper may have seen it.
