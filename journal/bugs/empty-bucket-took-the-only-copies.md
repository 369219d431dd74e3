# An empty bucket took the only copies

**Found** by a tester of the data path. An S3 server restarted without its volume. Helpers wrote their packs into the empty bucket, and dropped their copies.

**Cause.** Only a folder looked at its marker in each call. In a bucket, a missing declaration meant that the run had been removed.

**Fix.** A bucket, and each shard that is one, has an id. A helper reads it after each write or listing of a run's steps, manifests, snapshots or links, and after each answer that such a file or a declaration is absent. If its last look is a second old, it also looks before such a write or a removal, and beside any other call. Looking after every call was tried first, and took a new run's `open` past its 15 requests in turn. Without that id the store is down.

**Test.** `test_a_bucket_without_its_volume_is_down` in `tests/cli/test_folder_identity.py`.

**Cost.** One more request for each such call, and two in a bucket that an earlier release marked. That was not timed. No request can depend on another key, so a server that loses and regains its volume between two looks goes unnoticed, as may one wrong gateway among several.
