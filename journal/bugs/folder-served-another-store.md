# A helper's folder gave its blocks to another store

**Found** by testers of the operator's tools and of open leads. A killed pool was started once with an old pool file, and its helpers put every block aside in the old copy of the store. Two stores with empty markers also passed for each other.

**Cause.** A folder recorded neither its pool nor its store, and the proof of the store only compares running helpers.

**Fix.** A folder [records both](../identities.md) until it has drained. A store whose marker is empty gets its id in a second file.

**Test.** The tests of folders and of empty markers in `tests/cli/test_folder_identity.py`.

**Cost.** Two synced files at a folder's first start, and a read of each shard's id at every start. A folder of an earlier release is tied to whatever it is first started with, and one that has never reached its store only to its pool. An old copy of the store is still accepted at the store's own location, or while the store is out of reach.

**Why no rule mends those.** A helper can read the same bytes at the same place in two histories. In one the store was lost and restored from that copy, or moved, and the pool must go on. In the other the real store is only away.
A counter in the store would show that the copy is old, but not that a newer one exists. So only a confirmation by the operator after every restore could tell them apart, which was not built. A folder of an earlier release has recorded nothing to compare.
`test_a_killed_pool_gives_no_block_to_an_old_copy_of_its_store` is expected to fail.
