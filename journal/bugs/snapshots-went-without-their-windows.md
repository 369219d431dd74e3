# Snapshots went while their windows were away or closed

**Found** by the tester of windows and deletion: with the windows' folder moved away, expiry deleted steps that no window had. A window that was being computed entered a closed run, and its snapshots were dropped.

**Cause.** A run of windows that was absent or closed held no step back, and its mark was read only as the visit began.

**Fix.** A step stays until each window that it asks for is published, and `status` names a run that waits. A window's manifest is created as a deed, which `close` stops or finishes.

**Test.** `test_no_step_expires_while_its_windows_are_away_or_closed` and `Visit.AddsNoWindowOnceTheyAreClosed`.

**Cost.** Two more files are written and removed for each window. After its windows are closed, only `rm` deletes a step that asks for one.
