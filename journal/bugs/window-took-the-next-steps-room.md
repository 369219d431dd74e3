# A window took the next step's room

**Found by** the tester of the fixes for room and quotas.

**How it shows.** A window that did not fit dropped 128 MB of ballast and filled the store. Another run then published none of its 40 complete steps.

**Cause.** [A fix](ballast-starves-a-window.md) let a window's file drop the ballast, and a failed window's files stay.

**Fix.** That fix was undone.

**Test.** `test_a_window_takes_the_room_of_the_ballast_unless_a_run_relies_on_it`.
