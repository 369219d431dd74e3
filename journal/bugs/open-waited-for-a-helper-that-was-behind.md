# `open` waited 3 s for a helper that had not heard of the run

**Found** by reading the code, and then shown with a helper that only ranks could reach.

**Cause.** `open` waits for the roster. A helper that knew nothing of the run answered that it was asleep. That is an answer, so the uplink asked the same helper again and again.

**Fix.** The first call after an `open` says so, and such a helper refuses it. The uplink then asks another. If all refuse, the rank opens the run again.

**Test.** `tests/faults/test_opening.py`. The slowest of 24 opens took 3.3 s without the fix.

**Cost.** None was seen.

**What failed.** Opening runs one after another seldom showed the fault: the helper soon rests, and then loses its lease.

The test then failed about once in 50 runs, with every helper unable to reach etcd for some 5 s. The likely cause was in the rig: its bridge changed its hardware address when the ranks' host was added, and the helpers
still had the old one. Forcing that change stalled a plain connection for a second, and with a fixed address it did not.
