# Unequal ratios hide the wrong cells

**Found by** a tester of the exports, and one of the connectors.

**How it shows.** Levels with unequal ratios along the axes hide the wrong cells in VTK and ParaView, or crash them. The export gives no warning.

**Cause.** VTK's AMR has one ratio for a level, that of x. The export and the ParaView reader give it any spacing.

**Not fixed.** `test_a_level_with_unequal_ratios_hides_only_the_cells_that_it_covers` is expected to fail.
