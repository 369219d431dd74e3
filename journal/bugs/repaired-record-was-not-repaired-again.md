# A repaired record counted on helpers that never had it

**Found** by an independent test of disks and repair. With the store down, two helpers were lost 15 s apart, and 50 blocks stayed on one disk. A third loss destroyed 22.

**Cause.** Every record of a parcel was given all the helpers that had taken any piece of it as its partners. One of those lived, so the record looked safe.

**Fix.** Partners are kept for each record. The same mistake was in one more place: a holder that found its copy damaged dropped it in silence, and its partner went on counting on it. It now tells its partners.

**Test.** `EachRecordOfAParcelIsRepairedAgain` and `ARecordThatIsDamagedOnOneDiskGetsAnotherCopy` in `tests/publish/`.

**Cost.** None. Damage is still found only when a record is read.

**The first trial has lost its trigger.** Its blocks of 100 KiB now get parity, so a single copy no longer means that one is unprotected. It was repeated with the same bytes in 1,600 blocks of 24 KiB, which get copies.
No block was alone after either loss, and the step was right after the third.
