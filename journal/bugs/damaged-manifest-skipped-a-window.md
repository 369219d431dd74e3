# A damaged manifest could skip a window

**Found** by a tester, in the code: the scan for wishes passed a whole step that it could not read, so a window that only it asked for was never published, and expiry deleted it.

**Cause.** Damage was taken for a step with no fields.

**Fix.** Scanning and expiry stop at a damaged step until it is mended or deleted, and `status` says so.

**Test.** `test_a_damaged_manifest_may_ask_for_any_window`.

**Cost.** Such a run takes room until somebody acts.
