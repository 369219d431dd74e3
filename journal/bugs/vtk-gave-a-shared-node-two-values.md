# VTK gave a shared node two values

**Found by** the tester of readers and exports. Where two nodal boxes of a finer level differed on a node, the export had both values, and readers one.

**Cause.** A patch that was exactly one stored block was read from that block alone.

**Fix.** That short cut is not taken for nodal fields, so each of their patches searches the level's blocks.

**Test.** `test_a_node_that_two_fine_boxes_share_has_the_value_that_readers_get`.
