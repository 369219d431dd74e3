# The journal counted half-empty segments whole, and stopped at one bad page

**Found** by reading the code, in an independent test of disks and repair.

**Cause.** A segment counted as its full size even when its file was smaller, so records of just over half a segment made a helper busy at half its limit. And a start read each segment in one call, and failed with it.

**Fix.** A segment that has ended counts as its file's size. After an I/O error a start reads page by page, and takes the pages that fail as damaged. Their file is kept, since the error may pass. If no entry of the journal can be read at all, the start still fails.

**Test.** `EntriesOfJustOverHalfASegmentCountAsWhatTheyTake` and `APageThatCannotBeReadCostsOnlyItsEntryAndOnlyForNow` in `tests/disk/segment_journal_test.cpp`.

**Cost.** A file with a bad page stays in the folder, beyond the staging limit.
