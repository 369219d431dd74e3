# `rm` deleted nothing from a full store

**Found** by an independent test of the stores, with MinIO's quota and with a folder out of inodes.

**Cause.** `rm` had to write a tombstone before it removed any file.

**Fix.** In a store that takes no write, only an absence can say anything, and no single absence may mean "deleted". So a run is declared with an empty file, `intact`. If `rm` cannot write, it removes that file and then the oldest steps' data.
A step reads as deleted only if `intact` is gone, its own data is, and so is that of every older step. Its manifest stays, so it is not published again. The next `rm` that can write leaves tombstones and puts `intact` back. Helpers delete nothing on these signs.

**Tests.** `Removal.FreesAStoreThatTakesNoWriteWhereverItIsInterrupted` and `Damage.NeitherALostPackNorALostMarkIsADeletion`.

**Cost.** One more create for a new run, and one more read when a step is opened. While `intact` is gone, damage to the oldest remaining step reads as a deletion.

**Runs of earlier releases** have no such file. The first removal of any `rm` leaves what the loss of that file would, so it must be one that can be spared. The simulation's `.owner` is, since each declaration names the owner too. While it is absent, helpers take the owner from those runs, and only `rm` puts it back, once none of them has a step without its tombstone.
A copy of a run's folder has no `.owner`, so for a run that the earlier release also closed, its first claim must be gone as well. A copy of one that was still open has no second file to spare, and damage to its oldest step reads as a deletion. That case of `test_a_lost_pack_of_such_a_run_is_no_deletion` is expected to fail. The other tests are beside it, in `tests/store/test_full_bucket.py`. It costs one more read for each open of a run.

An independent test of the commands saw `rm` fail after it had deleted everything, because others had taken the room before it could put the mark back. That is now left to the next `rm`, and has no test.

**Rejected.** A reserve to free: MinIO counts its quota late, so a bucket can be far over it. Removing manifests: a paused assembler could then publish the step again.
