# Members of a local pool's etcd did not come back without their data

**Found** by following a lead of the independent tests, and then by an independent test of the operator's tools. With one of three members emptied, `up` succeeded and the pool ran on two for good.
With two emptied, `up` failed for good if the third was running. If it was stopped, about one `up` in three left members with different contents, and `status` called that healthy.

**Cause.** A member without data was started as part of a new cluster. A running member refuses that. Two new members can also elect each other before the third is heard, in a term that it has already used, and Raft then takes different logs for equal.

**Fix.** While any member has a log, no other begins a new cluster. etcd is stopped, so that no leader remembers how far they had come. Those with data start first. If they are no quorum, one
empty member joins them once they listen; it cannot lead, since its log is shorter. The last joins once etcd answers.

**Tests.** `tests/cli/test_emptied_members.py`, and `test_up_brings_back_a_member_of_etcd_that_has_lost_its_folder`.

**Cost.** etcd is away for a few seconds. Writes that only the emptied members had are undone, which helpers take for a restore.

**What failed.** The first fix handled exactly one empty member. Emptying the third member too would be simpler, but would throw away the only record of which helpers are forgotten.
