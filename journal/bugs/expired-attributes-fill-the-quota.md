# The attributes of expired steps fill a quota, and receipts are not measured

**Found by** the tester of the core.

**How it shows.** A run that keeps one step of 40 kB is refused for good after 55 steps by a quota of 1 MB, if an attribute changes in each. And `usage` lacks the receipts of windows.

**Cause.** Changes of attributes outlast their steps, and counted. Receipts lie one folder deeper than was listed.

**Fix.** Receipts are measured, as remains that no quota counts.

For attributes, two fixes were tried and undone.

1. They were left out of the count. A tester then stored 218 MB under a quota of 20.
2. A deletion removed the files on which no later step builds. A writer may repeat a long value by naming the step that sent it, so it did that only while it knew of nobody who could have replaced it. The tester of that fix lost a saved attribute all the same: a forked worker had replaced it on the same seat, of which the parent knew nothing.
   Steps that were saved ahead of a dispute lost it too. And 16 writers that gave a deck in every second step had to store it each time.

Writers [no longer name earlier values](../attributes-stand-alone.md), so a deletion now removes those that no kept step has.

**Test.** `test_what_expiry_leaves_is_measured_and_its_attributes_count`, and the two tests in `tests/usage/test_remains.py` in which a writer gives a value again. `test_the_attributes_of_expired_steps_go` holds the fix.
