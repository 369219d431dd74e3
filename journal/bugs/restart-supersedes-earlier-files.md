# A restart with a file for each step supersedes the earlier files

**Found by** a tester of the connectors.

**How it shows.** With `Name` and `Finish=false`, a job writes `out0.bp` to `out4.bp`, and its restart `out5.bp`. The timeline then has only the last. The others still read through their run.

**Cause.** A file that is opened for writing begins at step 0.

**An attempt failed.** With `Name` and `Finish=false`, every file was appended. The restart then kept the earlier files, but a job of two files that was run again read as 0, 1, 0, 1, against the manual.

**Fix.** [Each step notes its file](../adios2-openings.md), and the pool searches the timeline for it, since ranks need not see the store. Steps of earlier releases have no note, so a file that is written after those begins at step 0, as it did.

**Test.** `test_a_restart_with_a_file_for_each_step_keeps_the_earlier_files`.
