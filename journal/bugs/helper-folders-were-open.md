# Helpers' folders were open to other users

**Found by** an independent test of access.

**Symptom.** If `DIR/helpers` was there before `up`, as a mount point is, every local user could read staged blocks and votes.

**Cause.** A helper made its folder private only if it created it, and `up` had created it just before.

**Fix.** Both call `make_helper_folder`. At every start a helper also gives `records` and `votes` mode 0700, which mends old folders, and etcd's folder gets the same.
A folder that the operator gave keeps its mode, since it may be one such as `/scratch`.

**Test.** `tests/cli/test_operator_files.py::test_staged_blocks_are_private_in_folders_that_were_there_before`, which fails on 598ee29.

**Cost.** A helper does not start where it cannot set the mode of its journals' folders.
