# A helper told itself of a repair without end

**Found** by CI at 81d3f0b: seed 29 of `simulate --failures 2 --rivals` failed `nothing_spins`. One helper sent itself the same `GivenUp` over and over.

**Cause.** A holder of a copy that hears of a finished repair passes the notice to the holders of that record's parities. After repairs, one helper can hold both a copy and a parity, so it was among those, and passed the notice on again each time it came.
No two helpers can keep such a notice going: only an heir passes it on, and the other heirs are first taken off its list of parities.

**Fix.** A helper leaves itself out, since it has already told its own stripes. We first tried a flag on a notice that had been passed on. That passed too, but changed the wire for a case that one comparison covers.

**Test.** `Holding.AHolderOfACopyAndAParityDoesNotTellItselfOfARepair`.
