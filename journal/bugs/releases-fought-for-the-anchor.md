# Two releases fought for the anchor

**Found by** a tester of upgrades and restores. A helper of 0.3.0 beside an upgraded pool caused 200 writes a second in etcd, and kept shutting the pool out of its store.

**Cause.** Each side counts the other as silent, and so took the anchor from it.

**Fix.** The anchor's key has the wire version.

**Test.** `test_the_anchor_of_an_earlier_release_is_left_alone` in `tests/cli/test_folder_identity.py`.
