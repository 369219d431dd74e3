# A step waited for a failing holder, though an heir had its block

**Found** by the simulation, with whole steps and one faulty helper. A step was unpublished after 60 s.

**Cause.** One holder of a part could not write to the store. The other had drained, and passed the part on to helpers that no vote names. The assembler does not ask everyone while a missing block has a holder that keeps its lease.
So the part waited out its heir's 90 s for a fuller pack.

**Fix.** The assembler asks everyone also if one of the block's holders has gone.

**Test.** `AskingHolders.TheHeirsOfAHolderAreFoundIfItsPartnerCannotWrite`.

**Cost.** One request to each helper for each attempt at such a step, after the known holders have failed twice.
