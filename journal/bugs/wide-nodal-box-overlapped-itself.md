# A wide nodal box overlapped itself

**Found** by the tester of the writers: a box of 5 x 1025 x 1025 nodes was SAVED, and its run published nothing more.

**Cause.** It was cut into single layers, each with the next. The last but one reached the domain's end, where the tiling check let a box own its last layer, which was all of the last piece.

**Fix.** The check lets that layer be shared like any other. A change to the cut would not have freed saved steps.

**Test.** `test_a_box_that_is_cut_into_single_layers_does_not_overlap_itself`.

**Cost.** None.
