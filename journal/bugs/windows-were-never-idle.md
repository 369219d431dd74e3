# A run of windows was never idle

**Found** by the tester of windows and deletion: after a job ended without `finish` and its pool was stopped, `follow(until_idle=True)` on its windows waited for ever.

**Cause.** A run is idle if its ledger lies in the store, and a run of windows has no ledger.

**Fix.** It is idle when its source is and no full window is due, or the source has left the store. Without the second condition, the tester of the fix saw a `follow` end early. The reader finds the source by its uid.

**Test.** `test_windows_are_idle_when_their_run_is`.

**Cost.** A few more requests for the state. If the pool has stopped with windows due, they stay open until it or `tidepool upkeep` publishes those. To one who may not read the source, the windows stay open.
