# A stuck run turned green when its ledger moved

**Found** by an independent test in a browser: "14 s" for a true 70 s, after a kill or a resize.

**Cause.** A new member took the moment that it got the votes for the moment that the blocks came.

**Fix.** Steps that come with a ledger have no age. Each former member tells the new ones the ages that it has, once etcd names them. Until then, or if none is left, the lag is unknown and the run is not green.

**Tests.** `test_a_stuck_run_keeps_its_lag_when_its_ledger_changes`, with one member killed and with all drained, and one in `health_test.cpp`.

**Cost.** Up to nine small messages for a handover.

**What failed.** Ages were first sent at every news of the run. `simulate --herd` caught half a million of them for 1,000 runs.

**Rejected.** Ages in the handover's own messages. A figure for operators would then add to what ranks wait for.
