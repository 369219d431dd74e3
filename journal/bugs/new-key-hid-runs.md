# A new key or a moved folder hid runs with unpublished blocks

**Found** by an independent test of access control. After a change of key `status` no longer listed an idle run with saved blocks, and said "Healthy".

**Cause.** Notes on such runs lay under the pool's name, which is derived from its key, and from its folder if it is local.

**Fix.** A pool reads the notes of all names. Any pool on the store may take a run that has left, so each may list it. A name kept in etcd or in the pool file was rejected: the first is lost with etcd, and the second is absent from existing files and shared by copies.

**Tests.** `test_a_new_key_hides_no_run` and `test_a_moved_folder_hides_no_run` in `tests/cli/test_pool_identity.py`.

**Cost.** Pools that share a store list each other's unfinished runs, once those have left.
