# An empty bucket took the only copies

**Found** by a tester of the data path. An S3 server restarted without its volume. Helpers wrote their packs into the empty bucket, and dropped their copies.

**Cause.** Only a folder looked at its marker in each call. In a bucket, a missing declaration meant that the run had been removed.

**First fix.** A bucket, and each shard that is one, has an id. A helper read it after each write or listing of a run's steps, manifests, snapshots or links, and after each answer that such a file or a declaration is absent. If its last look is a second old, it also looks before such a write or a removal, and beside any other call. Looking after every call was tried first, and took a new run's `open` past its 15 requests in turn. Without that id the store is down.

That missed a server that loses and regains its volume between two looks, and one wrong gateway among several. This entry then said that no request can depend on another key, which was wrong: a copy does.

**Fix.** The server copies the marker beside the file, which it can do only on the store's volume. The write succeeds only if one listing shows that *witness*, with the marker's tag or bytes, and the file, with the tag that the write got. The listing replaces the look after the write.
A failed write can leave its file on the other volume, where others may read it. So they make the same listing before a pack or a manifest lets anything go (`Store::confirm`), and whenever they read a file of a ledger.
A run's pointer at first had no witness, and one that landed elsewhere left saved steps unreadable. Waiting for those of the pointer and the declaration took an opening to 17 requests in turn. So they are checked, and written again, in the background, and the ledger's first link waits for that.

| Considered | Why not |
|---|---|
| Reading the marker on the same connection | A proxy keeps the connection while it changes servers |
| Reading the file back after the marker | One more change of volume defeats it |
| A part copied into an upload that is known to be on the right volume: one request and no file | MinIO keeps uploads outside the bucket's folder, so they outlast the loss of that |
| A witness for each pack | Two more requests for each pack, in the slowest part of a burst |
| `x-amz-copy-source-if-match`, against another store's marker | By its sources, libcurl 7.88 sorts that header wrongly when it signs |

**Tests.** `tests/store/test_lost_volume.py`, and `test_a_bucket_without_its_volume_is_down` in `tests/cli/test_folder_identity.py`.

**Cost.** A step's files on one bucket share a witness, so a pack takes a listing of its step in place of a read. Those that find no witness yet take two more requests. A manifest or a file of a ledger takes two more, none of them in turn.

**What has no witness.** An answer that a file is absent still rests on the look that follows it. A false one makes a helper write a file again or aside, or wait. It did [mislead `retire` and `upgrade`](retirement-left-files-behind.md). Empty marks have none either. A helper that is killed in a write can leave a witness of a few bytes.
