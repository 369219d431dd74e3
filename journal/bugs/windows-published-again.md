# Windows were published again after a rename or an archive

**Found** by the tester of windows and deletion: the next rule made the pool average the checkpoints that were left. A run that had been away also left its windows open for good.

**Cause.** Only the run's note knew of its windows. It goes when the work is done or the run is away, and its name is a hash of the run's.

**Fix.** The run's folder names its runs of windows, and has their receipts. Notes of earlier releases are taken up. For a run that has no note either, the digests that the pool left show which windows were published.

**Test.** `test_archived_windows_are_not_published_again`, `test_its_windows_are_not_published_again_once_they_are_archived`, `Visit.KnowsWindowsWithoutReceiptsByTheStepsThatThePoolDeleted` and `Model.*`.

**Cost.** New kinds of file. If an earlier release finished a run and deleted none of a window's steps, nothing shows that window once it is archived. It may then be published again, with the same values.

**Then** the tester of the fix showed that an earlier release's `rm` left no digests. A renamed run now finds its windows by their uid (`Visit.FindsAnEarlierReleasesWindowsUnderTheRunsFormerName`).

**Last,** if such a run's windows were archived before a later release visited it, it looked like one that never had any, and they were published from the steps that `rm` left. No file tells the two apart, so the pool no longer guesses.
A run of 0.3.0 that has a deleted step in a window of which nothing is known gets no windows, and keeps its steps, until someone runs `tidepool upkeep --old-windows publish` or `skip`. `status` says so.
Skipping by default lost, since expiry would then delete snapshots that were never averaged. `test_archived_windows_are_not_published_again_if_the_note_has_gone_too` and the two tests after it.

`skip` at first passed over every window that was due, also those of steps that a job had added since the upgrade, which then expired unaveraged.
It now stops at the first manifest that names its run, which 0.3.0's do not (`test_skipping_spares_the_windows_of_steps_that_came_after_the_upgrade`).
