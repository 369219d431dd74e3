# A second pool doubles a quota

**Found by** the tester of users and quotas.

**How it shows.** A user fills their quota with a new simulation through one pool. Ten seconds later, another pool on that store takes as
much again.

**Cause.** By reading: each second an accountant measures only the names that its pool has open or its last survey found
(`helper/core/accountant.cpp`). Surveys are at least 60 s apart.

**Fix.** Each look lists the store's root anyway. It now measures every name that is new since the last survey.

**Still open.** A pool does not see the blocks that wait on another pool's helpers, for up to 90 s. Nor, until its next survey, does it see a run grow in another pool after a quiet minute. Seeing that would take a second listing of every unclosed run each second.

**Test.** `test_a_quota_that_one_pool_has_filled_holds_in_another` in `tests/usage/test_quota_edges.py`.
