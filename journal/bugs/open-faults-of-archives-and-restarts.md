# Open faults of archived runs, and of helpers that should come back

An independent test of the operator's tools found these four. No fix has been tried, and the causes are from reading the code. Each has an expected failure in `tests/cli/test_known_faults.py`.

**A run with half a step that is archived before `tidepool close` gets a new folder.** `put_step_file` does not look whether the run is in the store, so holders write their records there and drop them. The archive lacks those blocks, and deleting the new folder loses them.

**A run that is archived within the idle time and moved back is not listed.** `drop_if_removed` removes its entry with no note, and only opening or closing the run takes its snapshot back.

**A pool that follows its load does not restart a dead helper if one has joined by hand.** `Follower::take` compares the wanted size with all active helpers, not with its own.

**A helper does not join while the store has room for just one small file.** Its own check needs two files at once, and its fellows' needs one, so it takes the fault for its own.
