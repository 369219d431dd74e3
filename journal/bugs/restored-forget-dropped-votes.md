# A `forget` in a backup gave up later votes

**Found** by a tester of the ledger. After etcd was restored, a run went on with an empty ledger, and other values were saved for a saved block.

**Cause.** A member counted as forgotten by its id, although the entry was older than the member.

**Fix.** An entry gives up only the incarnations that it names: its own, its former ones, and those that ledgers had under its id at the time. `status` shows the helper as silent while a ledger awaits another, and `forget` can be repeated.

**Test.** `test_a_forget_in_a_backup_gives_up_no_later_votes` in `tests/cli/test_folder_identity.py`.

**Cost.** A run that the pool did not know of at the time may need a second `forget`.
