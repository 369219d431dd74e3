# Export rounds integers of fine levels

**Found by** a tester of the exports.

**How it shows.** A VTK export rounds integers over 2^53 if only a finer level has them. Four different keys became one.

**Cause.** `survey.cpp` looks for wide integers only in the coarsest level's statistics.

**Fix.** VTK masks integers only if no level has a large one. It no longer shares xarray's flag, which also rounded those with a `scale_factor`.

**Test.** `test_vtk_keeps_the_large_integers_of_a_fine_level`.
