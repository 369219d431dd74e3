# An ADIOS2 job that was run again after expiry kept the earlier job's files

**How it showed.** A job wrote the files 0 to 4, one for each step, and the first two were deleted. Run again, it was appended to the old files 2 to 4.
A restart at file 3 then began at the old file 3, and so took the second job's files 0 to 2 out of the timeline.

**Cause.** Only a step knew its path, so a deleted step's path looked new. And of two steps with one path, the older counted.

**Fix.** Before a step with a new path is published, its assembler leaves an empty file whose name has the step's index and the path's checksum. No deletion removes it.
The search lists those files, newest run first, since that wrote the path last. It used to read every step's attributes.

| Rejected | Why |
|---|---|
| A run declares its first path | This was built first. A restart at any other deleted file was still appended. |
| Keep the path when its step is deleted, as with digests | Steps are also deleted from a store that takes no write. |
| Replace all if the path is unknown and steps are deleted | That hides files which a restart at a new path must keep. |

**Cost.** One more empty file for each step that begins a file.

**Tests.** `tests/adios2/test_file_for_each_step.py`.
