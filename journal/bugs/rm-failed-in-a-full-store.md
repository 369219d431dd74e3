# `rm` deleted nothing from a full store

**Found** by an independent test of the stores, with MinIO's quota and with a folder out of inodes.

**Cause.** `rm` had to write a tombstone before it removed any file.

**Fix.** In a store that takes no write, only an absence can say anything, and no single absence may mean "deleted". So a run is declared with an empty file, `intact`. If `rm` cannot write, it removes that file and then the oldest steps' data.
A step reads as deleted only if `intact` is gone, its own data is, and so is that of every older step. Its manifest stays, so it is not published again. The next `rm` that can write leaves tombstones and puts `intact` back. Helpers delete nothing on these signs.

**Tests.** `Removal.FreesAStoreThatTakesNoWriteWhereverItIsInterrupted` and `Damage.NeitherALostPackNorALostMarkIsADeletion`.

**Cost.** One more create for a new run, and one more read when a step is opened.

**Damage read as deletion** in the oldest remaining step, while `intact` was gone. Now each manifest has [a mark](lost-manifest-ended-a-run.md), which `rm` removes before the step's data, and a step that has its mark is never taken for deleted.
The test is `Damage.ALostPackBesideADeletionFromAFullStoreIsNoDeletion`. Steps that earlier releases published get theirs [at the upgrade](../upgrade-once.md), and their runs an `intact`.

**Runs of earlier releases** have no such file. The first removal of any `rm` leaves what the loss of that file would, so it must be one that can be spared. It must lie in the run's folder too, since a copy of the folder lacks all else.
The claim of generation 0 is such a file once the run has a snapshot, because pools then go by that snapshot and its claim. Its absence counts only if the store proves that it was there: the snapshot names a pool, and the next claim, if there is one, follows a `.free` mark. `rm` puts it back as it does `intact`.
If the proof goes while steps depend on it, they read as damaged until the next `rm`.

A run that has never left its pool has no snapshot. Its claim is then all that keeps a second pool out, and each of its other files is needed. So `rm` cannot both free room and keep every listed step whole, without making a lost pack read as a deletion. It deletes nothing there, as before, and names the two ways out. That is
`test_rm_frees_a_full_store_of_an_earlier_run_that_was_never_idle`, which is expected to fail. The other tests are beside it, in `tests/store/test_full_bucket.py`, and the `EarlierRun` cases in `tests/reader/removal_test.cpp`.

**Rejected for that run.** Removing the oldest step's files anyway, as the message advises: in a bucket that stays over its quota, or after an interruption, a listed step would read as damaged. Taking a step with neither files nor manifest for deleted: a partial copy looks the same, and helpers take such a step for unpublished.

**What failed.** At first the simulation's `.owner` stood in, which served those runs too. But in a run that was copied without it, a lost pack read as a deletion. And helpers had to take the owner from the declarations while it was absent, so one damaged declaration kept the name from being opened.
`test_a_lost_pack_of_such_a_run_is_no_deletion` and `test_a_name_with_a_damaged_declaration_and_no_owner_takes_new_runs` fail with that design.

An independent test of the commands saw `rm` fail after it had deleted everything, because others had taken the room before it could put the mark back. That is now left to the next `rm`: `Removal.LeavesAMarkThatFindsNoRoomToTheNext`.

**Rejected.** A reserve to free: MinIO counts its quota late, so a bucket can be far over it. Removing manifests: a paused assembler could then publish the step again.
