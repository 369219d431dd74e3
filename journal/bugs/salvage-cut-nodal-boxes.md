# `salvage` lacked a nodal box's last layers

**Found** by the tester of windows and deletion: 5 x 4 nodes came out as 4 x 4, with status 0.

**Cause.** The writer left those layers to the neighbour, which was the missing block.

**Fix.** Records carry them as [a rim](../nodal-boxes-as-given.md). For a record without one, `salvage` marks the box and fails.

**Test.** `tests/cli/test_salvaged_nodes.py`.

**Cost.** By count, 2.4% more cells are sent and stored for a box of 129³ nodes, and 9.7% for one of 33³. A declared nodal block is copied once more. Readers of 0.3.0 cannot salvage such records.
