# An index that broadcasts reads the whole field

**Found by** the tester of values and analysis.

**How it shows.** Picking one of 60 levels in each column takes 488 MiB for a result of 8 MiB. The same index, broadcast first, takes about
40.

**Cause.** By reading: `reading/_indexing.py` reads the box around such points at once, if it is up to 64 times the result.

**Not fixed.** No fix has been tried.

**Test.** `test_an_index_that_broadcasts_needs_memory_only_for_its_points` in `tests/open_bugs/test_resources.py` is expected to fail.
