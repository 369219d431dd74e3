# `tidepool run` fails if `TMPDIR` does not exist

**Found by** a tester.

**How it shows.** It exits with 1 and a message about `temp_directory_path`.

**Cause.** It asks for the temporary folder, and does not handle the error.

**Not fixed.** No fix has been tried.

**Test.** `test_a_job_runs_if_tmpdir_does_not_exist` in `tests/open_bugs/test_setting_up.py` is expected to fail.
