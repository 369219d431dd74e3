# A restart with a file for each step supersedes the earlier files

**Found by** a tester of the connectors.

**How it shows.** With `Name` and `Finish=false`, a job writes `out0.bp` to `out4.bp`, and its restart `out5.bp`. The timeline then has only the last. The others still read through their run.

**Cause.** A file that is opened for writing begins at step 0.

**Not fixed.** Always appending would double the steps of a job that is run again. Telling the two apart needs each step to record its file's name, and the pool to search those. That has not been tried.
`test_a_restart_with_a_file_for_each_step_keeps_the_earlier_files` is expected to fail.
