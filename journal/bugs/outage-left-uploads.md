# A bucket's outage left its multipart uploads

**Found** by stopping MinIO for 8 s while packs had sections [sent ahead](../writing-during-the-burst.md). Every step was published whole, but the uploads stayed, though their helpers lived. No listing shows them, and no quota counts them.

**Cause.** A helper tried once to abort an upload. It mostly gives one up because the store fails, and then the abort fails too.

**Fix.** It tries again after 2 s, and doubles the pause for over a day. A drainer does not wait for that, so one that leaves during the outage still leaves its uploads to the bucket's lifecycle rule.

**Test.** `test_uploads_that_an_outage_has_left_are_aborted_once_the_bucket_is_back`.
