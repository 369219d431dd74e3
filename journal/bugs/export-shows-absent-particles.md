# Export shows absent particles

**Found by** a tester of the exports.

**How it shows.** In a VTK export, a step that leaves a table out shows another step's particles. Appending empty arrays avoids it.

**Cause.** The `.pvd` has no entry for that time, so ParaView takes the nearest.

**Not fixed.** `test_vtk_has_no_particles_in_a_step_that_leaves_their_table_out` is expected to fail.
