# The parts of an unended step fill the quota

**Found by** the tester of users and quotas.

**How it shows.** One writer ends step 0, and reaches the quota within step 1. The other's step 0 is then refused for good, although nothing
has been published that could be deleted.

**Cause.** By reading: only steps below the newest that has a vote pass the quota (`helper/stage/overtaken_steps.cpp`). Only an ending gets
a vote, while all parts count.

**Not fixed.** No fix has been tried.

**Test.** `test_a_slow_writer_gets_in_when_a_fast_ones_unended_step_has_filled_the_quota` in `tests/open_bugs/test_room.py` is expected to
fail.
