# Export drops scalars

**Found by** a tester of the exports.

**How it shows.** A VTK export lacks the scalars and texts of steps that have no array, and every scalar's fill value, units and attributes. There is no warning.

**Cause.** No file is written for a step that has no array, and only a scalar's value is written.

**Not fixed.** `test_vtk_has_the_scalars_of_steps_that_put_no_array` is expected to fail.
