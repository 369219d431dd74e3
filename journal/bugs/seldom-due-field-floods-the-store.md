# A field that is seldom due floods the store

**Found by** the tester of open leads, from [an earlier entry](far-step-hangs-helpers.md).

**How it shows.** Two blocks of a field with `every` = 2^32 - 1 make the pool write manifests without end, past the quota. Neither `close`
nor `rm --all` stops it.

**Cause.** Each step with no field due gets a manifest.

**Fix.** Each such manifest is charged to the run's owner (`helper/publish/empty_steps.cpp`). They wait, with the reason in `status`, while what is published fills the quota and those still to come would take over a tenth of it. So a deletion always lets them go on. `rm --all` on a run that is being closed ends them. `close` alone still waits, since a saved step lies behind them.

**Test.** `test_a_field_that_is_seldom_due_does_not_fill_the_store_past_a_quota` in `tests/usage/test_quota_edges.py`.

**Cost.** A saved step behind such a row waits at the quota. With no quota the manifests are still written, since steps appear without gaps.
