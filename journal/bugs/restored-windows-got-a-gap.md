# Windows that were restored got a gap

**Found by** the tester of upgrades and restores.

**How it showed.** The folder of `NAME.overN` was replaced by an older copy while its source went on. Later windows were published beyond the
gap, so none could be listed, and `status` had no alert.

**Cause.** The source's receipts were taken to show what the other folder has.

**Fix.** A window is planned only if the one before it is there. Nor are the windows closed otherwise. They wait, and `status` says why.

The first fix computed the missing ones again. A tester of that copied an archived folder back with `tar`, which brought the manifests last.
All 30 windows were then published anew from no steps, and deleted as empty.

**Test.** `Visit.LeavesNoGapInWindowsThatWereRestored`.

**Cost.** One more read for each window.
