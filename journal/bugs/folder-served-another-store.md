# A helper's folder gave its blocks to another store

**Found** by testers of the operator's tools and of open leads. A killed pool was started once with an old pool file, and its helpers put every block aside in the old copy of the store. Two stores with empty markers also passed for each other.

**Cause.** A folder recorded neither its pool nor its store, and the proof of the store only compares running helpers.

**Fix.** A folder [records both](../identities.md) until it has drained. A store whose marker is empty gets its id in a second file.

**Test.** The tests of folders and of empty markers in `tests/cli/test_folder_identity.py`.

**Cost.** Two synced files at a folder's first start, and a read of each shard's id at every start.

**An old copy of the store** was still accepted at the store's own location, or while the store was out of reach. Helpers now [keep a count in the store](../counts-in-the-store.md), and one with a lower count waits for `tidepool take-over`.
The tests are in `tests/cli/test_take_over.py`.

**A copy that took the store's place under running helpers** passed until their next look, up to 10 s later. Now a write counts only if the helper's count is there afterwards.

**A copy that lacked only a killed pool's last 10 s** had the counts. A helper now notes the birth time or inode of its count's file, which no copy of a folder store has.

**A folder of an earlier release** tied itself to the first store that it met. One of 0.3.1 now takes only its store's id at its store's location. An older one, which noted no store, takes only a store that has one of the runs in its journals.

[What is left](../counts-in-the-store.md#what-has-no-fix) is a bucket or a whole file system that goes back to a very recent snapshot.
