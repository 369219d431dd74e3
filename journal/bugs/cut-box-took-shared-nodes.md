# A large nodal box took its neighbour's nodes

**Found** by the tester of the writers: above 9 MiB, two thirds of a shared face read from the wrong box.

**Cause.** Readers and the recount ranked the pieces' starts, and not the given boxes'.

**Fix.** A piece records [its inset](../nodal-boxes-as-given.md). Steps that 0.3.0 saved have none, and read as before.

**Test.** `test_a_shared_node_goes_by_the_starts_of_the_given_boxes_however_they_are_cut`.

**Cost.** A few bytes a piece. They are in the digest, so such a step conflicts if it is sent again across the upgrade.
