# `open` takes 3 s if it meets parking

**Found by** the tester of stress.

**How it shows.** A job that opens a run within about 0.2 s of its ledger's parking waits 3 s in `open`, with no fault. Nothing is lost.

**Cause.** By reading: the ledger that is being parked answers OPEN. Every helper then refuses the CHECK that follows, taking itself to be
behind (`helper/core/writers_desk.cpp`), and none wakes the run.

**Fix.** That CHECK wakes the run, as an offer does.

**Test.** `test_open_is_quick_if_its_run_is_parked_meanwhile` in `tests/faults/test_recovery.py`.

**Cost.** A helper that merely lags passes one more open on.
