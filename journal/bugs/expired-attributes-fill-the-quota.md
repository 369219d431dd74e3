# The attributes of expired steps fill a quota, and receipts are not measured

**Found by** the tester of the core.

**How it shows.** A run that keeps one step of 40 kB is refused for good after 55 steps by a quota of 1 MB, if an attribute changes in each. And `usage` lacks the receipts of windows.

**Cause.** Changes of attributes outlast their steps, and counted. Receipts lie one folder deeper than was listed.

**Fix.** Receipts are measured, as remains that no quota counts.

Leaving attributes out of the count was tried and undone: a tester then stored 218 MB under a quota of 20. Now a deletion removes the files of changes on which the last deleted step does not build. Their empty witnesses stay, so a slow reader gets an error and no older value.

A writer may repeat a long value by naming the step that sent it. So it now does that only while nobody can have replaced the value: a lone writer if it has given no other since, and one of several if it has given it in each step. After a dispute it sends all values again.

**Cost.** Several writers with a rule of expiry send a long attribute again after each step that lacks it. A deletion reads the attributes that hold.

**Still open** for several writers whose run was opened with no rule, since they cannot know of `rm` or of a later rule. Having them all send again would store a deck for each writer whenever a field skips a step, which was [a bug](repeated-attributes-filled-the-store.md).

**Test.** `tests/usage/test_remains.py` and `test_what_expiry_leaves_is_measured_and_its_attributes_count`. `test_the_attributes_of_steps_that_several_writers_gave_go_with_rm` is expected to fail.
