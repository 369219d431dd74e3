# A job heard of its run's removal only at its end, and never of its return

**Found** by the tester of the record. 140 steps were SAVED after the folder had gone. After a return, `finish` on the same connection always failed.

**Cause.** Only a blocked or leaving writer had the store looked at, and it kept the finding for good.

**Fix.** A helper also looks when the assembler has missed the folder. Opening the run again clears the finding.

**Test.** `test_a_running_job_hears_of_the_removal_and_goes_on_after_the_return` in `tests/cli/test_reused_names.py`.

**Cost.** None while the folder is there.
