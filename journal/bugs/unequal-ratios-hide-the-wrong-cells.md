# Unequal ratios hide the wrong cells

**Found by** a tester of the exports, and one of the connectors.

**How it shows.** Levels with unequal ratios along the axes hide the wrong cells in VTK and ParaView, or crash them. The export gives no warning.

**Cause.** VTK's AMR has one ratio for a level, that of x. The export and the ParaView reader give it any spacing.

**Fix.** A series whose levels do not nest in some step is VTK's non-overlapping AMR, in which we mark the cells that a finer level wholly covers. That also mends boxes that cover half a coarse cell, and nodal levels. The mark `REFINEDCELL` alone was not enough: a slice had the area 68 for 64, so those cells are hidden too. Repeating cells to even the ratios out would have written values that nobody sent.

**Test.** `test_exactly_the_covered_cells_are_hidden`.

**Cost.** An export of levels reads each step's index twice, since a series has one type. Loaded without its finer levels, such a series has holes where they lie.
