# Expired steps fill a quota

**Found by** the tester of open leads.

**How it shows.** A run of 200 tiny blocks a step with `keep_last=1` is refused for good at step 26, by a quota that holds five of its
steps.

**Cause.** An expired step leaves 20 bytes for each block for ever (`helper/upkeep/thinning.cpp`), and `common/usage/measure.cpp` counts
them.

**Fix.** What deletions leave behind is measured apart, and no quota counts it. `usage` still gives the length of all files. The digests stay, since they answer a block that is sent again.

**Test.** `test_a_run_that_keeps_one_step_stays_within_a_quota_of_three` in `tests/usage/test_quota_edges.py`.
