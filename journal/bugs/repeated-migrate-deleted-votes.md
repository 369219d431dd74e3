# `migrate`, repeated on fresh copies, deleted the only votes

**Found** by a tester of the operator's tools. An attempt on copies of the folders was killed after it had written a run's link. The repeat, on fresh copies, exited with 0 and left every `votes/` empty.

**Cause.** A link was taken for proof that the members had the ledger. But the merged votes are only in their journals, which went with the first copies.

**Fix.** The first epoch's id now covers the blocks' digests. While that epoch is the only link, a repeat merges the old votes again, and installs them if they give the same id. Otherwise it goes on only if a quorum of the members' folders have the epoch. If not, it changes nothing, and names the link.

**Tests.** `test_a_migration_can_be_repeated_on_fresh_copies` and `test_old_votes_stay_if_the_linked_ledger_is_neither_there_nor_the_same` in `tests/cli/test_migration_faults.py`.

**Cost.** A link that 0.3.0 wrote has an id of the old kind. If its journals are lost, the operator must delete it.
