# Expired steps fill a quota

**Found by** the tester of open leads.

**How it shows.** A run of 200 tiny blocks a step with `keep_last=1` is refused for good at step 26, by a quota that holds five of its
steps.

**Cause.** An expired step leaves 20 bytes for each block for ever (`helper/upkeep/thinning.cpp`), and `common/usage/measure.cpp` counts
them.

**Not fixed.** No fix has been tried.

**Test.** `test_a_run_that_keeps_one_step_stays_within_a_quota_of_three` in `tests/open_bugs/test_room.py` is expected to fail.
