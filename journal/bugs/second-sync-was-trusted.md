# A sync after a failed one was taken for proof

**Found** by an independent test of the core, on ext4 without a journal. The sync of a manifest's folder failed, a second succeeded, the votes went, and a power loss took the step.

**Cause.** After a failed write the folder's block is no longer dirty, so the second sync wrote nothing.

**Fix.** The writer notes the file in `.unsynced/`. Whoever next vouches for the folder writes the file again first. A new folder whose parent's sync failed is removed and made anew.

**Tests.** `FolderSync.AFileWhoseSyncFailedIsWrittenAgainBeforeAnyoneVouchesForIt` and `AFolderWhoseSyncFailedIsMadeAnew`.

**The note came too late** for a helper that synced between the failure and the note, or if the disk did not take the note. But a created file has two names until its writer has succeeded or has left the note.
So a process that has seen two names looks again when it vouches, and writes the file again if it still has them. The test is `FolderSync.SoIsOneWhoseWriterHasYetToNoteTheFailure`.

**That brought a deleted step back,** as a tester of the fix found: `rm` came while a slow helper wrote its copy. The copy is now exchanged only for the very file that was read. The test is `FolderSync.WritingAgainUndoesNoDeletionOrChange`.

**A pack's note was never read,** if it came after the assembler's sync: nobody synced that folder again, and the pack's writer dropped its copies on seeing the manifest.
Now whoever drops copies because a step is published first syncs the step's folder, which writes such a pack again. The writer does so at its next try, half a second after the failure.
The test is `Tidy.APackWhoseSyncFailedIsWrittenAgainBeforeItsCopiesGo`.

**What is left.** The assembler can still publish on such a pack. A power loss before the pack is written again then damages the step, whose blocks are still with the pack's writer. `FolderSync.ExpectedFailureSoIsAPack` is expected to fail.
A store with no room for the note, or for a copy of a manifest, still has the whole fault.

| Considered | Why not |
|---|---|
| Packs keep two names too | A helper that is paused in its sync would have its packs, of up to 48 MiB, copied by each holder of parity at once, on the threads that answer for ledgers |
| Fail if there is no room for the copy | `rm` could not free a store after a helper was killed in a create |
| A lock from the rename to the note | One paused helper would hold up a step |

**Cost.** One more look for each such sync, and one more sync for each look that finds a step published. After a sighting, a listing, and up to 50 ms.
Removing the manifest instead was rejected, since another helper may have seen it.
