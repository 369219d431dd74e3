# Repair took one step at a time

**Found** by an independent test of the repair fixes. With 6,000 small steps waiting for the store, repair moved 50 steps a second, and a second loss after 10 s destroyed blocks.

**Cause.** A parcel and a round of rebuilding each have one step, and each waited for the last one's sync.

**Fix.** Up to 128 parcels or 16 MiB are under way at once, and the rebuilder works on up to 64 steps at once, or 8 while it uses the store.

**Test.** `ManyStepsAreRepairedSideBySide` in `tests/publish/repair_test.cpp`.

**Cost.** Up to 16 MiB more memory during a repair.
