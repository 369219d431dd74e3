# A writer could add a run to a simulation of windows

**Found by** a tester of windows, as a lead.

**How it showed.** Once `sea.over4` had a window, its owner's job could open a new run of that name, which superseded the windows in the timeline.

**Cause.** Only the first claim of such a name was refused.

**Fix.** A writer cannot declare a run in a simulation that has a run of windows.

**Test.** `test_a_writer_cannot_add_a_run_to_one`.

**Cost.** A listing of the runs, for such names only.
