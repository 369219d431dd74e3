# A retirement left files behind

**Found** by a tester. One of a shard's gateways lacked its volume. `tidepool shards retire` said that the shard may go, and had copied no file. One listing at such a server did the same, and made `tidepool upgrade` leave a shard's manifests out of the catalog.

**Cause.** An empty listing counted once the marker had been read after it. Requests go to the gateways in turn, so that read went to a sound one. The seal could even give the empty volume a marker.

**Fix.** Both commands read the marker at every gateway before they write it, and before and after each pass over a shard, and make at least two passes. That is no proof against a server that lacks its volume for the same listing of both passes, and for none of those reads. Neither command deletes a file that it has missed, so run `fsck` before a retired shard is emptied.

**Also mended.** A retirement whose successor was retired meanwhile compared its copies on the wrong shard, and failed. `add` took a location inside another shard, which was lost when that one was retired and emptied.

**Tests.** In `tests/store/test_shards.py`, and `test_one_listing_without_the_volume_hides_no_file_from_an_upgrade`.
