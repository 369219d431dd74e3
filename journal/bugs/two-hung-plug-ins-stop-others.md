# Two plug-ins that hang hold up the others

**Found by** the tester of open leads.

**How it shows.** While 24 runs use two plug-ins that hang, the steps of a run with a sound one wait for up to their time limit.

**Cause.** By reading: `helper/publish/analyst.cpp` lets each plug-in take three of four threads, which [guards against
one](hung-plugin-stopped-other-runs.md).

**Not fixed.** No fix has been tried.

**Test.** `test_two_plugins_that_hang_do_not_delay_a_run_that_uses_neither` in `tests/open_bugs/test_resources.py` is expected to fail.
