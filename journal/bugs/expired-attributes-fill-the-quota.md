# The attributes of expired steps fill a quota, and receipts are not measured

**Found by** the tester of the core.

**How it shows.** A run that keeps one step of 40 kB is refused for good after 55 steps by a quota of 1 MB, if an attribute changes in each. And `usage` lacks the receipts of windows.

**Cause.** Changes of attributes outlast their steps, and counted. Receipts lie one folder deeper than was listed.

**Fix.** Receipts are measured, as remains that no quota counts.

**Not fixed** for attributes. Leaving them out of the count was tried and undone: a tester then stored 218 MB under a quota of 20. They must be deleted instead, but a writer may repeat a value by naming the deleted step that sent it.

**Test.** `test_what_expiry_leaves_is_measured_and_its_attributes_count`. `test_the_attributes_of_expired_steps_go` is expected to fail.
