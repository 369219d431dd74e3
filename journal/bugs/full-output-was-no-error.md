# Commands succeeded though their output was lost

**Found** by an independent test of the clients. With standard output on a full disk, `show --json > file` left an empty file and exited with 0. So did `ls` and `status`.

**Cause.** Short output stays in the C library's buffer until the process exits, and nothing looked at that last write.

**Fix.** `main` flushes standard output for every command, and fails if any write to it has failed.

**Test.** `tests/cli/test_full_output.py`, three of whose four cases fail without the fix.

**Cost.** None.
