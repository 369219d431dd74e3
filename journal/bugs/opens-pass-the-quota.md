# Opening runs passes a quota

**Found by** the tester of users and quotas.

**How it shows.** With a quota of 1 MB reached, eight opens with an attribute of 4 MB stored 33 MB. After closing and deleting every run,
the user was still over the quota.

**Cause.** By reading: only staging looks at quotas, and `helper/core/declare.cpp` does not. A deleted run's declaration stays, and counts.

**Not fixed.** No fix has been tried.

**Test.** `test_opening_runs_does_not_pass_a_quota` in `tests/open_bugs/test_room.py` is expected to fail.
