# A large nodal box overlapped a neighbour that is only the last layer

**Found** by a tester of the fixes. A nodal field of 3 x 1001 x 1001 at level 1 had one box for all of it, and another for the last layer alone, as a last rank with no cells gives. The step was SAVED and never published. With 3 x 33 x 33 it was published.

**Cause.** The writer's cut can make a piece that is only the last layer, and the tiling check gave that layer both to the piece and to the neighbour. [The earlier fix](wide-nodal-box-overlapped-itself.md) allowed for one such box.

**Fix.** Such a piece, which its inset tells from a given box, owns nothing. A first attempt had the cutter leave the piece out, which would have changed digests and freed no saved step.

**Test.** `test_a_cut_box_beside_another_or_beside_the_last_layer_alone`.

**Cost.** None.
