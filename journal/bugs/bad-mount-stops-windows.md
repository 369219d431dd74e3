# One helper's bad mount stops a large window

**Found by** the tester of windows and deletion.

**How it shows.** With one of three helpers' mounts gone, a window of 64 shares is begun again and again, and fails each time. Its snapshots
are neither dropped nor expired meanwhile.

**Cause.** The helper that fails at once is always free, so it gets a share again and again. `helper/upkeep/visitor.cpp` gives
the window up after three problems with one share, and keeps no finished ones.

**Fix.** A helper that fails a share, or is silent, gets no other share of that window while any other helper is left. See
[turns](../turns.md).

**Test.** `test_a_large_window_is_published_while_one_helper_lacks_the_store` in `tests/faults/test_unable_helpers.py`.

**Cost.** After one passing error, the rest of that window has one helper fewer.
