# A stale folder on NFS stops publishing

**Found by** the tester of outside services.

**How it shows.** Twelve helpers run on a mock of NFS, in which a folder that is made again gets its old inode number, and a removed one
gives ESTALE. A job is run several times under one name, and its folder is removed after each. In the end its saved steps stay unpublished.

**Cause.** The log confirms it: `common/store/durable_folders.cpp` knows an open folder by device and inode number alone, and a sync that
fails with ESTALE does not forget the folder.

**Fix.** A sync, like a write, opens a stale folder again. Its ancestors are forgotten with it.

**Test.** `FolderSync.AFolderThatHasGoneStaleIsOpenedAgain`.

**Cost.** None.
