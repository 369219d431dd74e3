# A damaged rule of expiry could not be replaced

**Found by** the tester of the fixes for room and quotas.

**How it shows.** Once a run's `expiry` file was damaged, every `tidepool expire` failed, and named no file.

**Cause.** Since [a fix](old-expire-was-ignored.md), each new rule is also copied into that file, which was read first.

**Fix.** A damaged one is overwritten. An error in reading it names it.

**Test.** `test_a_new_rule_mends_a_damaged_one`.
