# `rm` deleted nothing from a full store

**Found** by an independent test of the stores, with MinIO's quota and with a folder out of inodes.

**Cause.** `rm` had to write a tombstone before it removed any file.

**Fix.** In a store that takes no write, only an absence can say anything, and no single absence may mean "deleted". So a run is declared with an empty file, `intact`. If `rm` cannot write, it removes that file and then the oldest steps' data.
A step reads as deleted only if `intact` is gone, its own data is, and so is that of every older step. Its manifest stays, so it is not published again. The next `rm` that can write leaves tombstones and puts `intact` back. Helpers delete nothing on these signs.

**Tests.** `Removal.FreesAStoreThatTakesNoWriteWhereverItIsInterrupted` and `Damage.NeitherALostPackNorALostMarkIsADeletion`.

**Cost.** One more create for a new run, and one more read when a step is opened. While `intact` is gone, damage to the oldest remaining step reads as a deletion. Runs of earlier releases have no such file, and still need room for empty ones: `test_so_are_those_of_a_run_that_an_earlier_release_declared` is expected to fail.
Each of their files already means something else by its absence, and their data cannot go first without leaving listed steps that are not whole.

**Rejected.** A reserve to free: MinIO counts its quota late, so a bucket can be far over it. Removing manifests: a paused assembler could then publish the step again.
