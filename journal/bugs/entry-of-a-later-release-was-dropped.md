# An entry of a later release was dropped as damaged

**Found** by reading. A helper that started in the folder of a later release took each record, stripe or vote of an unknown version for damage, and released it.

**Fix.** The journal checks every entry's kind and version as it scans its files, before the helper joins or releases anything. An entry that has passed the journal's own checksum is not damage, so the start fails, and names the file.

**Test.** `SegmentJournalTest.RefusesAnEntryOfALaterReleaseAndKeepsIt`. Earlier releases lack the check, so their folders must still be drained before going back to one.
