# `up` fails for a copy of a running pool

**Found by** the tester of open leads.

**How it shows.** Each `up` of the copy fails, and says to give every helper the same store. The first pool is unharmed.

**Cause.** By reading: the copy's etcd still lists the first pool's helpers, which answer the check of the store.

**Not fixed.** No fix has been tried.

**Test.** `test_a_copy_of_a_running_pool_starts_with_its_own_store` in `tests/open_bugs/test_setting_up.py` is expected to fail.
