# `up` fails for a copy of a running pool

**Found by** the tester of open leads.

**How it shows.** Each `up` of the copy fails, and says to give every helper the same store. The first pool is unharmed.

**Cause.** By reading: the copy's etcd still lists the first pool's helpers, which answer the check of the store.

**Fix.** A helper [parts from fellows that have another etcd](copy-voted-in-the-first-pools-ledger.md), whatever their store.

**Test.** `test_a_copy_of_a_running_pool_starts_with_its_own_store` in `tests/cli/test_pool_identity.py`.
