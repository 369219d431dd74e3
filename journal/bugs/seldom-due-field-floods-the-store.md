# A field that is seldom due floods the store

**Found by** the tester of open leads, from [an earlier entry](far-step-hangs-helpers.md).

**How it shows.** Two blocks of a field with `every` = 2^32 - 1 make the pool write manifests without end, past the quota. Neither `close`
nor `rm --all` stops it.

**Cause.** Each step with no field due gets a manifest.

**Not fixed.** No fix has been tried.

**Test.** `test_a_field_that_is_seldom_due_does_not_fill_the_store_past_a_quota` in `tests/open_bugs/test_resources.py` is expected to fail.
