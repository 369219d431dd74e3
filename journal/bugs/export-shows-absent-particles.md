# Export shows absent particles

**Found by** a tester of the exports.

**How it shows.** In a VTK export, a step that leaves a table out shows another step's particles. Appending empty arrays avoids it.

**Cause.** The `.pvd` has no entry for that time, so ParaView takes the nearest.

**Fix.** A table's series has a file for every step. A grid's series still lists only the steps in which it is due: a table that is left out has no rows, but a grid that is left out has values that were not sent.

**Test.** `test_vtk_has_no_particles_in_a_step_that_leaves_their_table_out`.
