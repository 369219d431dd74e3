# ParaView showed a later step's field

**Found by** the tester of readers and exports. A volume that was put in every third step had the values of step 3 at times 1 and 2.

**Cause.** The export to VTK wrote no file for a grid with nothing due, and ParaView then takes the next file. Only tables had been mended.

**Fix.** Every series has a file for every step, with no points if nothing is due. ParaView crashed on the first such files: AMR needs one level, and a rectilinear grid its three lists of coordinates.

**Test.** `test_a_step_without_a_grid_s_fields_shows_no_other_step_s`, for images, stretched grids and levels.
