# A folder that moved just as its run was resumed lost the votes that followed

**Found** by the tester of the record. Two values were SAVED for one block.

**Cause.** The new link made the folder again at the old path, so the real one never learnt of it.

**Fix.** The link is created through the held folder, and goes where that goes. See [A run's folder](../run-folder.md).

**Test.** `Namesakes.NoPausedChangeReachesTheNextRunOfTheName` and `RunFiles.AFolderThatLeavesDuringTheWriteIsNotMadeAgain`.

**Cost.** One more read.
