# Many components overflowed a part's table

**Found** by a tester of the writers. 4,094 tiny fields of 64 components on two levels could not be saved.

**Cause.** The cutter did not count the statistics of each component.

**Fix.** It keeps an upper bound on the table's size too.

**Test.** `test_thousands_of_tiny_arrays_may_have_many_components`.

**Cost.** A step whose table comes near 32 MiB is cut elsewhere than before, so it conflicts if it is sent again across the upgrade.
