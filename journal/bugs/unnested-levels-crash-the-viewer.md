# Unnested levels crash the viewer

**Found by** a tester of the exports.

**How it shows.** VTK crashes on an export in which a level has a box outside the level before it. The export gives no warning.

**Cause.** VTK needs nested levels. `add_level` neither checks that nor adds empty parents.

**Not fixed.** `test_vtk_reads_levels_that_are_not_nested` is expected to fail.
