# A restored run was thinned by the note of its newer self

**Found by** the tester of upgrades and restores.

**How it showed.** A run's folder was replaced by an older copy. Expiry then deleted every step although `keep_last` was 3. If the run went
on, its new snapshots were dropped on the windows of the abandoned attempt, and `status` said Healthy.

**Cause.** The note lies outside the folder, and was matched to it by the uid, which copies share. It counted steps that were not there.

**Fix.** The note has a fingerprint of the last manifest that it covers. A visit begins it anew if that manifest is absent or another.

**Tests.** `Visit.KeepsTheLastStepsOfARunThatWasRestored` and `Visit.NoticesARestoreAfterWhichTheRunHasGoneOn`.

**Cost.** Up to two more small reads in a visit, and one more element in the note.
