# A stripe looked for a drained record on the wrong helper

**Found** by an independent test of disks and repair. With the store down, one helper drained and another was lost. A quarter of its blocks were never rebuilt, and a second loss 15 s later destroyed three or four.

**Cause.** A drainer passed records on in parcels of 4 MB, and named one new holder for the whole parcel. But each piece of 1 MiB had gone to a pair of its own.

**Fix.** `Copier::copy_elsewhere` gives each record's own holders, and the drainer's notice names both. If those move on too, the stripe no longer finds the record. That now
costs only time, since [a stripe that is stuck is copied](parity-had-one-copy-in-an-outage.md).

**Test.** `AStripeFindsEachRecordThatADrainerHasPassedOn` in `tests/publish/`. `HelpersAreLostInTurnWithDrainsBetween` mixes 16 losses and drains for each seed; 1,000 seeds passed, with a store that fails and one that hangs.

**Cost.** The notice has changed on the wire.
