# Parity on a disk that took no writes was of no use

**Found** by the tester of the core, in two forms. With the store down, a parity's holder whose disk was read-only or full could not drain. With its syncs hung, a lost record was never rebuilt, and its step never published.

**Cause.** A stripe's records were always synced on the parity's own disk first. A failure there did not count as a reason to pass the stripe on, and the wait for that sync had no limit.

**Fix.** The wait ends after 5 s, and no further write follows one that hangs. If the disk fails, hangs or is full, a stripe that lacks a record is copied to another helper, which rebuilds it. A drainer passes it on.
Sending rebuilt records straight from memory would save a copy of the parity, but needs a second way of holding a record.

**Tests.** `ParityOnADiskThatOnlyReadsIsRebuiltElsewhere` and `AParityHolderWhoseDiskOnlyReadsDrains`. An older test kept a stripe exposed by filling two of three disks, and now has to fill the third too.

**Cost.** A disk that is merely over 5 s behind has such a record rebuilt twice.
