# Blocks that were busy filled the store with their copies

**Found** by the simulation: `simulate --full-store --failures 2` stuck for good in 5 of 400 seeds.

**Cause.** In their traces, a step of four blocks had up to 14 packs. With the staging space full, a block finds room on one helper and not on a second, so it is busy. That helper stores it to free its room. Each further try leaves another pack, from any helper, until the runs' next steps fill the store with copies.

**Tried first.** A helper passed over only what it had itself just written. Then 7 of 400 seeds stuck, since the tries go to other helpers.

**Fix.** For 30 s after a write has found no space, a helper looks for its records in the step's packs before it writes one. It drops those that it reads back intact. Then none of 400 seeds stuck.
A helper can now be rid of its records with no write of its own, so it then forgets that the store was full.

**Test.** `Holding.AStoreThatHasBeenFullGetsNoSecondPackOfABlockThatComesAgain` and `Holding.AFullStoreIsForgottenOnceOthersHaveStoredWhatWaited`.

**Cost.** In those 30 s, each try at a pack reads up to 64 indexes. In a step of more packs a helper reads only its own, so copies can still pile up there.
