# Two plug-ins that hang hold up the others

**Found by** the tester of open leads.

**How it shows.** While 24 runs use two plug-ins that hang, the steps of a run with a sound one wait for up to their time limit.

**Cause.** By reading: `helper/publish/analyst.cpp` lets each plug-in take three of four threads, which [guards against
one](hung-plugin-stopped-other-runs.md).

**Fix.** A call counts among a helper's four only for its first 250 ms. After that it keeps a thread of its own, and still one of its plug-in's three turns.

**Test.** `test_plugins_that_hang_do_not_delay_a_run_that_uses_none` in `tests/analysis/test_other_users.py`, with two and with six.

**Cost.** A helper may have three processes for each plug-in that is slow, where it had four in all.
