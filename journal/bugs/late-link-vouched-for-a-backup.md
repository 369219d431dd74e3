# A late link made a backup seem current

**How it shows.** A run parks, and its folder is at once replaced by a backup from before its last opening. A job then opens the run and goes on, although the folder lacks published steps.
Seed 391 of `simulate --histories` found it at eacef813, as `outdated_folder_takes_no_job`.

**Cause.** Members copy a parked link into the folder after it is decided. One such write was on its way, and landed in the backup.
A folder may have lost a file, so a later link stood in for a missing opening, and a parked link for a missing snapshot. The one late file did both.

The last published step is a third sign, but counts only in a folder that has `intact`. In this seed a rename had taken that file away while the run was being declared.

**Fix.** A parked link stands in for the opening or for the snapshot, but not for both. A whole folder costs no further request.

**What is left.** A backup from after the last opening has that opening. If a late link lands in it, only the last published step shows that it is outdated.
A second member that copies the link just then may also add the snapshot to an older backup, if it has yet to hear that the run is parked. No seed has shown either.

A late snapshot can land in a backup too, as in seed 2799, the only one of 5,500 that fails. That folder takes no job, but `restore` refuses it, since the snapshot names steps that it lacks. This is an open bug.

**Test.** `Chain.AParkedLinkThatLandsLateInABackupDoesNotMakeItCurrent`. The bug has not been shown on real processes.
