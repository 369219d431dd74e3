# A sync after a failed one was taken for proof

**Found** by an independent test of the core, on ext4 without a journal. The sync of a manifest's folder failed, a second succeeded, the votes went, and a power loss took the step.

**Cause.** After a failed write the folder's block is no longer dirty, so the second sync wrote nothing.

**Fix.** The writer notes the file in `.unsynced/`. Whoever next vouches for the folder writes the file again first. A new folder whose parent's sync failed is removed and made anew.

**Tests.** `FolderSync.AFileWhoseSyncFailedIsWrittenAgainBeforeAnyoneVouchesForIt` and `AFolderWhoseSyncFailedIsMadeAnew`.

**The note came too late** for a helper that synced between the failure and the note, or if the disk did not take the note. But a created file has two names until its writer has succeeded or has left the note.
So a process that has seen two names looks again when it vouches, and writes the file again if it still has them. The test is `FolderSync.AFileIsWrittenAgainIfItsWriterHasYetToNoteTheFailedSync`.

**That brought a deleted step back,** as a tester of the fix found: `rm` came while a slow helper wrote its copy. The copy is now exchanged only for the very file that was read. The test is `FolderSync.WritingAgainUndoesNoDeletionOrChange`.

**A pack's note was never read,** if it came after the assembler's sync: nobody synced that folder again, and the pack's writer dropped its copies on seeing the manifest.
A sync of the step's folder by whoever dropped copies mended that, but the assembler could still publish on such a pack. And a store with no room for the note, or for a copy of a manifest, had the whole fault.

**How it ended.** Only a file's writer can tell that its name is durable, so nothing else counts. The writer says so in the answer to a flush, and by removing the file's temporary name, which a pack now keeps as a created file does. `Store::confirm` reads that word, also after the writer has gone.
A pack without it lets no copy go, and an assembler that needs it checks it and writes it again under a new name. A manifest without it, which there is no room to write again, lets nothing go either, while `rm` still works.
Each write syncs through a descriptor of its own, since Linux reports a failure once to each, and a process's threads had shared one.

The tests are `FolderSync.APackIsConfirmedOnlyOnceItsWritersOwnSyncHasSucceeded`, `ACreatedFileThatThereIsNoRoomToWriteAgainIsNotConfirmed` and `UnconfirmedPack.LetsNoCopyGoAndIsWrittenAgainForAnAssembler`. `tests/model/packs.pml` has the rule.

| Considered | Why not |
|---|---|
| Whoever meets a pack with two names writes it again | A helper that is paused in its sync would have its packs, of up to 48 MiB, copied by each holder of parity at once, on the threads that answer for ledgers |
| A mark beside each pack whose copies go early, or its name in the ledger | More requests in each drain, and a dead writer's other packs would all be copied |
| A sync fails if there is no room for the copy | `rm` could not free a store after a helper was killed in a create |
| A lock from the rename to the note | One paused helper would hold up a step |

**Cost.** A pack takes a link and an unlink in place of a rename. One more look for each such sync. After a sighting, a listing, and up to 50 ms.
Removing the manifest instead was rejected, since another helper may have seen it.
