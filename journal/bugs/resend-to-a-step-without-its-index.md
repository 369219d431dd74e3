# A whole step that has lost its index is in doubt for ever when it is sent again

**Found** by a recorded load in which a shard was lost and forgotten. A writer that sent a published step again got IN_DOUBT at each try, with "no helper answered the commit".
So a job that restarts into its run from an earlier checkpoint never returns from `flush`, though its new steps are published. Release 0.3.1 does the same if an index file is deleted.

**Cause.** Once the ledger has forgotten a step, the digests of its writers' endings are only in the step's index. `read_digests` in `helper/publish/recall.cpp` calls every failure to read them unavailable, also one that will last. Declared blocks have their digests in the manifest.

**Open.** Damage that lasts could be a conflict that names it, as for a deleted step without digests. An index that is missing must first be told from one whose step is just being deleted. Digests in the manifest would let the step be SAVED.
The test is `test_a_step_that_has_lost_its_index_gets_a_verdict_when_it_is_sent_again`.
