# Export drops steps with only fine levels

**Found by** a tester of the exports.

**How it shows.** A VTK export leaves a refined field out of the steps that have only its finer levels. It says that it wrote four steps, and the series has two.

**Cause.** A field counts as present only in steps that have its coarsest level.

**Not fixed.** `test_vtk_has_the_steps_that_put_only_a_fine_level` is expected to fail.
