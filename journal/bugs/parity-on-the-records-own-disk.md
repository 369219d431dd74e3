# A record counted on a parity on its own disk

**How it shows.** With the store hung, a helper restarts, and later a parity's holder is lost. One record stays on one disk for good, while no helper reports it as exposed. `simulate --resends` found it in one seed of 24.

**Cause.** A stripe that cannot be rebuilt for a moment is copied to any helper, also to the holder of one of its records. That helper then asks itself whether it still has the record, and takes the asker for a partner with a parity.
When the real parity's holder goes, the record still seems to have one.

**Fix.** A helper's question to itself makes no partner.

**Test.** `Repair.ARecordDoesNotCountOnAParityOnItsOwnDisk`. The loss has not been shown on real processes.
