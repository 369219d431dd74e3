# A helper's folder gave its blocks to another store

**Found** by testers of the operator's tools and of open leads. A killed pool was started once with an old pool file, and its helpers put every block aside in the old copy of the store. Two stores with empty markers also passed for each other.

**Cause.** A folder recorded neither its pool nor its store, and the proof of the store only compares running helpers.

**Fix.** A folder [records both](../identities.md) until it has drained. A store whose marker is empty gets its id in a second file.

**Test.** The tests of folders and of empty markers in `tests/cli/test_folder_identity.py`.

**Cost.** Two synced files at a folder's first start, and a read of each shard's id at every start. A folder of an earlier release is tied to whatever it is first started with, and one that has never reached its store only to its pool.

**An old copy of the store** was still accepted at the store's own location, or while the store was out of reach. Helpers now [keep a count in the store](../counts-in-the-store.md), and one with a lower count waits for `tidepool take-over`.
The tests are in `tests/cli/test_take_over.py`. A copy that takes the store's place under running helpers still passes for up to 10 s.
