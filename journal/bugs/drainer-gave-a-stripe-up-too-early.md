# A drainer left a stripe in the store that it could have rebuilt

**Found** by an independent test of the operator's tools. After one disk was lost and the pool stopped, the store had a stripe and all its other records, but not the lost one.

**Cause.** A drainer gave up after two tries. A try fails if a sibling goes from its holder to the store between the look there and the fetch, and in a stop they all do.

**Fix.** Each sibling can spoil only one try, so a stripe is given up after more tries than it has records.

**Test.** `APoolThatStopsRebuildsARecordWhileItsSiblingsGoToTheStore` in `tests/publish/repair_in_drains_test.cpp`.

**A wrong guess.** The first form of the test passed without the fix. It takes a slow store to meet the race twice.

**Cost.** Up to 2 s more for a drain with a stripe that lacks two records.
