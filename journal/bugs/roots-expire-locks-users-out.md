# Root's `expire` keeps a user from opening runs

**Found by** the tester of the operator's tools.

**How it shows.** In a pool that root set up on a folder of the helpers' account, root's `expire` exits with 0 and leaves `.upkeep/` to
root. Each `open` of a run that expires then fails with Permission denied, and `status` says Healthy.

**Cause.** Root acts as the store's owner only if the marker is not root's (`common/store/posix_access.cpp`), as in [the drains that
hang](roots-init-hangs-drains.md).

**Fix.** That of the drains: the marker now belongs to the folder's account. A store that root made before needs one `chown -R`.

**Test.** `test_a_user_opens_runs_after_root_has_set_up_the_pool_and_her_expiry` in `tests/usage/test_roots_init.py`.
