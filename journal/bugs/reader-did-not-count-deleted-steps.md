# An ADIOS2 reader did not count deleted steps

**Found by** a tester of the connectors.

**How it showed.** A restart appended after its reader's `CurrentStep`. Older steps had been deleted, so it superseded three that it meant to keep.

**Cause.** The reader counted the steps that it gave, and the writer went by their numbers.

**Fix.** In the engine's own runs, the reader goes by their numbers too.

**Test.** `test_a_reader_counts_deleted_steps_as_an_append_does`.
