# `tidepool run` fails if `TMPDIR` does not exist

**Found by** a tester.

**How it shows.** It exits with 1 and a message about `temp_directory_path`.

**Cause.** It asks for the temporary folder, and does not handle the error.

**Fix.** It uses `/tmp` in that case. If that fails too, it says so and starts the job all the same.

**Test.** `test_a_job_is_checked_if_tmpdir_does_not_exist`.
