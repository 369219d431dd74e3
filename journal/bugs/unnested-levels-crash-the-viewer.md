# Unnested levels crash the viewer

**Found by** a tester of the exports.

**How it shows.** VTK crashes on an export in which a level has a box outside the level before it. The export gives no warning.

**Cause.** VTK needs nested levels. `add_level` neither checks that nor adds empty parents.

**Fix.** As for [unequal ratios](unequal-ratios-hide-the-wrong-cells.md). The plug-in must name its type before it reads any box, so it keeps overlapping AMR if the ratios are even, but always marks the cells itself.

**Test.** `test_exactly_the_covered_cells_are_hidden[apart]`.
