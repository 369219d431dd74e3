# The attributes of expired steps fill a quota, and receipts are not measured

**Found by** the tester of the core.

**How it shows.** A run that keeps one step of 40 kB is refused for good after 55 steps by a quota of 1 MB, if an attribute changes in each. And `usage` lacks the receipts of windows.

**Cause.** Changes of attributes outlast their steps, and counted. Receipts lie one folder deeper than was listed.

**Fix.** Both are measured, as remains that no quota counts. They still take room until `rm --all`. Deleting the changes that no remaining step builds on was not tried.

**Test.** `test_what_expiry_leaves_is_measured_and_counts_towards_no_quota`.
