# A returned run reads as idle while its packs are still aside

**Found by** a tester of the fixes.

**How it shows.** In a local pool of four with `--idle-time 2`, a job saves two of a step's four blocks and disconnects. The run's folder is moved out of the store, and is returned
just as the run goes idle: the tester tried 14 runs at once, with absences from 1.5 to 5.8 s. Nobody runs `status`. The run soon reads as `idle`, and 2 s later its folder is renamed.
A job sends the other two blocks under the new name. The step is never published, and `status` calls it lost. Its first packs are in `.removed/`, under the old name.

**Cause,** from reading the code. The packs are flushed aside while the folder is away. `record_epoch` (`helper/ledger/chain.cpp`) then puts the parked link and the snapshot in the returned folder,
without `bring_back`. `read_run` brings files back only if the link aside is higher than the folder's.

**Fix.** A parked or closed link enters a folder only after its files have been brought back. A link whose folder was away at the first look goes aside, even if the folder has returned since.

**Test.** `Chain.AFolderThatReturnsBeforeItsRunIsParkedGetsItsFilesBack`.

**Cost.** One listing for each such link.
