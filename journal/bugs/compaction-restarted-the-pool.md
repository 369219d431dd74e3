# A compaction in etcd restarted every helper

**Found** by a tester of public reports. Helpers could not reach a sound etcd for longer than it keeps its history. On their return all restarted at once, and with the store down every run was then busy.

**Cause.** A helper whose last revision had been compacted [took etcd to have been restored](compacted-restore-goes-unnoticed.md).

**Fix.** It lists the keys again, and compares them with its copy. It restarts only if no changes can lead from one to the other: a key is older than it knew or has come back, or one is missing that nobody deletes.
A backup that only lacks newer keys used to defeat that. So whoever deletes an entry or a hint now writes the barrier in the same transaction, and a missing key with no such write is proof too.

**Where it ends.** A restore passes if it was compacted, lacks only entries or hints, and someone has written the barrier since. Helpers treat those as deleted, and write them again.

**Test.** `test_a_compaction_past_all_that_helpers_have_seen_restarts_nobody`.
