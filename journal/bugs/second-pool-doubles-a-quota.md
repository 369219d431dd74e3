# A second pool doubles a quota

**Found by** the tester of users and quotas.

**How it shows.** A user fills their quota with a new simulation through one pool. Ten seconds later, another pool on that store takes as
much again.

**Cause.** By reading: each second an accountant measures only the names that its pool has open or its last survey found
(`helper/core/accountant.cpp`). Surveys are at least 60 s apart.

**Not fixed.** No fix has been tried.

**Test.** `test_a_quota_that_one_pool_has_filled_holds_in_another` in `tests/open_bugs/test_room.py` is expected to fail.
