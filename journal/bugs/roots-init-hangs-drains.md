# After root's `init`, no drain ends

**Found by** the tester of the operator's tools.

**How it shows.** The store's folder belongs to the helpers' account, and root runs `init`. Once a step lacks a block, the later ones never
reach the store, and helpers that get SIGTERM drain without end. `status` says that the store takes writes.

**Cause.** `init` makes the marker and `.ballast/` as root, since root acts as the store's owner only once a marker of that owner exists
(`common/store/posix_access.cpp`). Ballast that may not be written counts as ballast that has no room. The files' owners confirm it.

**Fix.** Root makes a new store as the account that has its folder. And ballast that helpers may not write, as in a store that was made so before, no longer holds packs up. Such a store keeps no room for a late step until `.ballast` is given to the helpers' account.

**Test.** `test_a_pool_that_root_set_up_drains_with_steps_behind_a_gap` in `tests/usage/test_roots_init.py`, for both kinds of store.
