# `finish` returned before the store said closed

**Found** by a check of the manual. A folder that was renamed at once read as open for good, in 57 of 60 tries.

**Cause.** A writer left once its last step was published, and the pool closed the run afterwards.

**Fix.** A helper holds that answer back until the store has the mark, for at most a second. If closing takes longer, as with a paused member, the answer says so, and the writer asks again, as it does while steps are being published: for up to 10 s without headway.

**Test.** `test_a_run_can_be_renamed_as_soon_as_it_is_finished` in `tests/cli/test_reused_names.py`, and `test_finish_waits_for_a_slow_close`.

**Cost.** `finish` takes as long as the closing does.

**Then** a close that took over 10 s was still left in silence, since closing shows no headway. So was any close, if the helper's look at the store failed or took over a second.
The writer now waits for a close for all of its 60 s, and says so if it leaves first. That is the case of 13 s in `test_finish_waits_for_a_slow_close`.

**Those limits** still let `finish` return first if publishing stood still. They are gone: once every step is complete, `finish` waits for the close under its caller's timeout, as `flush` does, and says so each minute.
It waits for no peer. Each rank flushes before it asks, so the last one finds the steps complete, and the job cannot end before the close. A step with a lost block needs a writer, and keeps the old limits, as does a `close` after a `finish` that has timed out.

The price is that a job holds its machines through an outage of the store, unless it sets a timeout. `test_finish_waits_for_publishing_that_stands_still` and `tests/writer/finishing_test.cpp` show it.
