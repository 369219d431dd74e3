# A run of windows was never idle

**Found** by the tester of windows and deletion: after a job ended without `finish` and its pool was stopped, `follow(until_idle=True)` on its windows waited for ever.

**Cause.** A run is idle if its ledger lies in the store, and a run of windows has no ledger.

**Fix.** It is idle when its source is, or has left the store. The reader finds the source by its uid.

**Test.** `test_windows_are_idle_when_their_run_is`.

**Cost.** A few more requests for the state. A window that is still being computed when its source goes idle comes after such a `follow` has ended. To one who may not read the source, the windows stay open.
