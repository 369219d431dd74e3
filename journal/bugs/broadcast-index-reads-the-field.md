# An index that broadcast read the whole field

**Found** by a tester of values and analysis. A result of 8 MiB took 488.

**Cause.** Dense points were read as the box around them, and a dense mask of components as the whole field.

**Fix.** The points are listed, and such a mask reads only the cells that it touches.

**Test.** `test_an_index_that_broadcasts_needs_memory_only_for_its_points`.

**Cost.** Listing many points is slower than reading their box.
