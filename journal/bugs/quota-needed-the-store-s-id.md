# `quota` needed a file outside the readers' policy

**Found by** a tester of upgrades and restores. In a bucket that 0.3.0 had marked, a user with the documented rights got HTTP 403 for `.tidepool-id`.

**Cause.** The command opened the store as a helper does, which reads its id.

**Fix.** To show a quota, it opens the store as a reader.

**Test.** `test_a_reader_s_policy_need_not_have_the_id_of_a_bucket_with_an_empty_marker` in `tests/cli/test_folder_identity.py`.
