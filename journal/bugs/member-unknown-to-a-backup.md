# A member that joined after etcd's backup could not be forgotten

**Found** by an independent test of the operator's tools. The corrected entry named a helper that the restored etcd had never heard of, and whose disk was gone. The ledger waited for it, `forget` refused the id, and `status` did not list it.

**Cause.** Both commands knew only helpers with an entry.

**Fix.** A ledger's member without an entry is listed as silent, and `forget` makes one for it. A correction also removes a backup's mark of a forgotten helper that has come back since.

**Test.** `test_a_member_that_the_backup_does_not_know_can_be_forgotten` in `tests/cli/test_lost_etcd.py`. The fix costs nothing.
