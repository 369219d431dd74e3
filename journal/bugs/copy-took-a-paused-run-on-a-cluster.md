# On a cluster, a copy took a paused pool's run

**Found** by a tester of open leads. Both pools acknowledged values for the same blocks.

**Cause.** A silent member counted as paused only if its address began with `127.`.

**Fix.** Silence counts on any host that has an active helper. Elsewhere it counts if the members' folders have turned up at other addresses, and this etcd has never listed those members. Counting all silence would keep a pool from going on after its machines have been replaced.

**Test.** The test of host names in `tests/cli/test_folder_identity.py`. None covers several hosts.

**Cost.** If etcd is lost and a quorum's folders move to other machines, their runs wait 20 s. At first they waited until the old addresses refused connections, and a tester of restores showed that this can be for ever. So a first pool that is wholly silent for longer loses the run to a copy of its folders. A copy of both etcd and the folders, started on other machines while the whole first pool is silent, cannot be told from such a move, and still takes the run.
`test_a_copy_on_other_machines_leaves_a_silent_pool_its_run` is expected to fail.
