# A large nodal box overlaps a neighbour that is only the last layer

**Found by** a tester of the fixes.

**How it shows.** A whole step has a nodal float64 field of 3 x 1001 x 1001 at level 1. One box is all of it, and another is the last layer alone, from (2, 0, 0), as a last rank with no cells would give.
The step is SAVED and never published. With 3 x 33 x 33 it is published. Release 0.3.0 refuses both sizes after SAVED.

**Cause.** The writer's cut can make a piece that is only the last layer, and `owned_box` gives that layer both to the piece and to the neighbour.
[The earlier fix](wide-nodal-box-overlapped-itself.md) allows for one such box, but not two.

**Not fixed.** It has no test yet.
