# An emptied or restored etcd lost acknowledged blocks

**Found** as a stated limit, and shown by an independent test of the operator's tools: a run that the backup did not have lost the saved blocks of its unpublished steps.

**Cause.** Members dropped their votes when etcd had no entry, and the store could lead only from a configuration that etcd still named.

**Fix.**

- Every entry on a member's disk names its generation and members, and whether the configuration has won.
- The store has a record for each generation. The driver writes it, and the old and new members repeat that until it is there, also after a restart.
- A ledger that comes out of the store votes only after its record is created. So the store always shows that a run has members, and new helpers wait for them instead of starting from the snapshot.
- A restarted member whose copy is the store's newest puts it back into etcd. One that the store shows to be old drops it, so an old disk brings nothing back.
- A copy is also dropped if the store has nothing of its run, or another record than the one that its ledger began with. Someone has then removed the run's folder, or used the name again.

**Tests.** `tests/cli/test_lost_etcd.py`, `simulate --restores` and the model `restore`.

**What the simulation found in the fix.** A backup may hold a swap that nobody heard of, while the pool has made that generation anew: the store's record wins the tie. An old copy was released before the disk said what had replaced it. A stale parked entry left the pool with no note.

**Cost.** Opening a new or idle run takes one more exclusive create and a third transaction. A handover takes one more sync on each member, which nothing waits for, and up to six more creates of one small file. A drain that meets a ledger between its swap and its first record needs the store.

**Not covered.** A handover to wholly new members while the store is down, of which no old member has heard when all are killed, if the old ones then come back first. Votes that an earlier release wrote are put back only through an entry that the backup has. Helpers that are not ended before the restore keep their old copy of etcd.
