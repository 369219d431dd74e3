# Memory that changed during a pack's write was stored

**Found** by reading, when [the checks](../checked-writes.md) were built. The damage would show only after the other copies had gone.

**Cause.** The store's CRC and its reading back prove only that it has what is in memory by then.

**Fix.** The records are checked again once the store's copy is fixed: in a folder after the reading back and before the naming, and on S3 after the checksum and before the upload. A check after the write would be simpler, but an assembler may have named the pack by then.

**Test.** The two cases on a file's owner in `tests/store/checked_writes_test.cpp`. No test flips a bit in a running helper at that moment.

**Cost.** One more pass of XXH3 over each pack. It was not timed.
