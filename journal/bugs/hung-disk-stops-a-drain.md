# A hung disk stopped a drain, and publishing

**Found by** the tester of the operator's tools, at edb1071b.

**How it showed.** A helper with a hung disk was drained with its fellows just after an outage of the store. It stuck in 12 of 36 tries, and publishing stopped in 7 of the 8 that were checked. Killing it published everything.

**Cause.** Not known.

**Not shown to be fixed.** [Hung writes are now noticed](disk-that-takes-no-write-went-unnoticed.md), but no later run of this case is recorded. It has no test.
