# One helper's bad mount stops a large window

**Found by** the tester of windows and deletion.

**How it shows.** With one of three helpers' mounts gone, a window of 64 shares is begun again and again, and fails each time. Its snapshots
are neither dropped nor expired meanwhile.

**Cause.** By reading: the helper that fails at once is always free, so it gets a share again and again. `helper/upkeep/visitor.cpp` gives
the window up after three problems with one share, and keeps no finished ones.

**Not fixed.** No fix has been tried.

**Test.** `test_a_large_window_is_published_while_one_helper_lacks_the_store` in `tests/open_bugs/test_one_fault.py` is expected to fail.
