# A whole step that has lost its index was in doubt for ever when it was sent again

**Found** by a recorded load in which a shard was lost and forgotten. A writer that sent a published step again got IN_DOUBT at each try, with "no helper answered the commit".
So a job that restarts into its run from an earlier checkpoint never returned from `flush`, though its new steps were published. Release 0.3.1 does the same if an index file is deleted.

**Cause.** Once the ledger has forgotten a step, the digests of its writers' endings are only in the step's index. `read_digests` in `helper/publish/recall.cpp` called every failure to read them unavailable, also one that will last. Declared blocks have their digests in the manifest.

**Fix.** Damage that a second read finds too is a conflict that names it, as for a deleted step without digests. The second read tells it from a deletion that came between the manifest and the index. The step's manifest or its mark must be there, since otherwise the run's folder may only be away.
SAVED would be wrong: the step does not read, and other bytes would get the same answer.

**Test.** `test_a_step_that_has_lost_its_index_gets_a_verdict_when_it_is_sent_again`.
