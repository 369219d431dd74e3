# Parity was all that there was of a block, and had one copy

**Found** in the project's own drills, and stated as a limit; an independent test of disks and repair repeated it. A holder was lost while the store was down and a sibling was in it. The loss of the parity's holder, 15 s later, destroyed the block.

**Cause.** The record could not be rebuilt without its sibling, and nothing copied parity.

**Fix.** A stripe that has been stuck for half a second goes to a second helper in another failure domain, and again whenever one of the two is lost (`ParityCopier`). The stripe's other records are taken over and copied as before.
So each thing that the rebuild will need is in the store or on two disks, and none of them has to know where the others are.

**Not chosen.** Keeping a stored sibling on its disk until the whole stripe is stored. That would hold staging space in every burst, for the sake of three faults.

**Test.** `ParityWhoseSiblingIsInTheStoreOutlivesItsHolders` in `tests/publish/repair_test.cpp`.

**Cost.** A new message. Both holders rebuild the record once they can, so the store may get it twice.
