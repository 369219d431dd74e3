# Opening runs passes a quota

**Found by** the tester of users and quotas.

**How it shows.** With a quota of 1 MB reached, eight opens with an attribute of 4 MB stored 33 MB. After closing and deleting every run,
the user was still over the quota.

**Cause.** By reading: only staging looks at quotas, and `helper/core/declare.cpp` does not. A deleted run's declaration stays, and counts.

**Fix.** A new run's declaration is charged to the quota. Once that is reached, the open waits, unless the declaration has at most 16 KiB and the user's runs without a step take under 1 MiB. Refusing every open would end jobs that now wait for a deletion. What `rm --all` leaves of a run no longer counts.

A user who opened, closed and deleted runs in a loop then left up to 4 MiB each time. So `rm --all` replaces a declaration's long attributes with their digest (`test_deleted_runs_leave_no_more_than_the_quota`).

In a bucket or shards it does so only for a run that has [a folder for its uid](../one-layout.md), since a late write could otherwise land on a new run of the same name.

**Still open.** The rest of a declaration stays in any store, and so do a living run's digests and receipts. A resend cannot be answered without its digest, so counting those would stop every run with `keep_last` in the end.

**Test.** `test_opening_runs_does_not_pass_a_quota` in `tests/usage/test_quota_edges.py`.

**Cost.** The open of a larger declaration may wait for an accountant's first answer, for at most a second.
