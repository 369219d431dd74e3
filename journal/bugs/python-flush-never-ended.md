# Python's `flush` never ended while another thread put

**Found** by an independent test of the clients. Every earlier put had been saved long before.

**Cause.** Python waits in slices of 0.2 s so that Ctrl-C works, and each slice waited for all puts made so far. A sliced `put` likewise went to the back of the queue for room each time.

**Fix.** `tidepool_flush_marked` keeps the goal from one slice to the next. A put that has timed out keeps its place for 0.1 s.

**Test.** `tests/writer/test_taken_puts.py::test_flush_waits_only_for_earlier_puts`, which fails on 598ee29. `RoomClaims.APutThatHasTimedOutKeepsItsPlaceOnlyUntilItsNextSliceIsDue` is for the place in the queue.

**Cost.** After a put has timed out, another thread's may wait up to half a second longer.
