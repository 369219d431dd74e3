# The statistics of large nodal boxes lacked whole pieces

**Found** by a tester of the fixes. Two boxes of 129³ nodes on level 1 got a mean of 115 for 128. It came with [keeping nodal boxes as given](../nodal-boxes-as-given.md), and was in no release.

**Cause.** The assembler orders a share's pieces by the boxes that they were cut from. A helper that got the share sorted them again by their own starts, and then took some to be covered by later boxes.

**Fix.** A share is read in the order in which it comes.

**Test.** `test_large_boxes_that_are_cut_have_each_node_counted`.

**Cost.** None.
