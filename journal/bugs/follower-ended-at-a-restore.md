# A timeline's follower ended at a restore

**Found** by an independent test. `follow` ended with no error when its run was restored, though the restored run went on.

**Cause.** A restore closes the former run, and gives its name to another. The follower knew runs by name, and asked the handle that it had whether the newest was closed. It would also have passed over the restored run's steps whose numbers it had seen. An ADIOS2 reader ended its stream in the same way.

**Fix.** Both look the name up again before they end. A new uid counts as a restart: `follow` goes back to that run's first step, and an ADIOS2 reader, which never goes back, takes its later steps.

**Tests.** `test_a_timeline_s_follower_goes_back_to_a_restored_run_and_on_with_it` and `test_a_reader_goes_on_with_a_run_that_is_restored_while_it_waits`.
