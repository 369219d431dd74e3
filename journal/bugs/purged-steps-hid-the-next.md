# Purged steps hid the next one

**Found** from reports of scratch file systems, which purge files by age. Steps 0, 10 and 20 had gone. Step 30 was whole, but read as unpublished, and `rm --before 30` deleted nothing.

**Cause.** The search for a number stopped at the first index with neither a note nor a manifest, as if the run ended there.

**Fix.** Numbers rise, so the first known step after such a gap bounds those in it. A number that may lie in the gap is reported as damage, not as unpublished.

**Test.** `test_purged_steps_hide_no_later_one`.
