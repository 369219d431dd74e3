# Export drops scalars

**Found by** a tester of the exports.

**How it shows.** A VTK export lacks the scalars and texts of steps that have no array, and every scalar's fill value, units and attributes. There is no warning.

**Cause.** No file is written for a step that has no array, and only a scalar's value is written.

**Fix.** `NAME-scalars.pvd` has every step if some step has no array. Scalars are masked and described as arrays are, in the plug-in too, and a fourth or fifth axis has its coordinates in the field data.

**Test.** `test_vtk_has_the_scalars_of_steps_that_put_no_array`, `test_scalars_and_a_fourth_axis_are_described`.
