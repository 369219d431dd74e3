# Export states the coarsest bound

**Found by** a tester of the exports.

**How it shows.** A VTK export states only the coarsest level's error bound, which finer levels can pass. It stated 0.001 for an error of 0.99.

**Cause.** `vtk_notes.cpp` takes the bound from the coarsest level.

**Fix.** The bound is that of all levels.

**Test.** `test_vtk_states_a_bound_that_holds_on_all_levels`.
