# An ADIOS2 job that was run again after expiry kept the earlier job's files

**How it showed.** A job wrote the files 0 to 4, one for each step, and the first two were deleted. Run again, it was appended to the old files 2 to 4.
A restart at file 3 then began at the old file 3, and so took the second job's files 0 to 2 out of the timeline.

**Cause.** Only a step knew its path, so a deleted step's path looked new. And of two steps with one path, the older counted.

**Fix.** A run declares its first path, and a declaration stays when its steps go. The search takes the newest run first, since that wrote the file last.
The path is a second entry of `adios2_mode`. A new attribute would have hidden a program's own of that name in stored runs.

**Left.** A restart at a deleted file that began no run is appended, so the timeline keeps the earlier job's later files before it. Replacing all would hide files that a restart at a new path must keep.
A fix would keep the paths of deleted steps, as their digests are kept.

**Tests.** `tests/adios2/test_file_for_each_step.py`, in which `test_a_restart_at_a_deleted_file_replaces_the_later_ones` is expected to fail.
