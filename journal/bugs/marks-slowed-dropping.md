# Dropping took time quadratic in the gaps

**Found** by the tester of open leads: with every other of 10,000 steps kept, the last thousand cost tens of times as much as the first.

**Cause.** Each gap has a mark. All were listed for each deleted range, and scanned for each step.

**Fix.** A visit marks all its ranges from one listing, and marks are kept sorted.

**Test.** `Removal.OfStepsWithGapsListsTheMarksOnce`.

**Cost.** None. Each visit still lists all the marks a few times.
