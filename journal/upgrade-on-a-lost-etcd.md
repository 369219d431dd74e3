# A killed pool of 598ee29 lost its votes if it was upgraded on an empty etcd

**Found** by an independent test of the operator's tools.

**Cause.** That release wrote neither members nor a generation with its votes, so they could not be put back into etcd. They were dropped whenever etcd had no ledger for the run.

**Fix.** They are kept if the store shows this pool's claim on the newest snapshot, and no successor. The helpers that have the same configuration find each other, and two of them make the record that the release did not write. The rest is any restore.

**Test.** `test_a_killed_pool_of_the_last_release_keeps_its_blocks_on_an_empty_etcd`, on folders that 598ee29 left.

**Limit.** The store cannot tell such a run from one that never had members. A job that opens it before two of its members have started begins with the snapshot.
