# A disputed time read as a certain one

**Found** in the project's own records. Blocks that disagreed on `time` or `cycle` were published with the first block's.

**Cause.** Only the writer was told. The manifest took the first label that it met.

**Fix.** The disputed label is left out, and an undisputed one stays. A flag beside the value would have needed every reader and export to heed it. Steps with no label are something that they all handle.

**Test.** `tests/writer/test_unpublishable.py::test_a_step_with_two_times_is_published_with_neither`, which fails on 598ee29, and `Manifest.LeavesOutALabelThatIsDisputed`. Two tests had asserted the first block's time.

**Cost.** None. Steps that are published already keep their label.
