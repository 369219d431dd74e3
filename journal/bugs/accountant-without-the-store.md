# An accountant that lacks the store stops a user

**Found by** the tester of the record.

**How it shows.** The oldest helper loses the store, and the others go on publishing and expiring. A job that keeps 4 MB under a quota of 30
MB is refused once it has sent 30. Raising or removing the quota changes nothing.

**Cause.** By reading: an accountant that cannot read the store goes on answering with the old quota and a figure that only grows
(`helper/core/accountant.cpp`). It is replaced only if it is silent.

**Fix.** A pool has f + 1 [accountants](../several-accountants.md). Each answer says how old its look at the store is, and a helper takes the first fresh one.

**Test.** `test_a_quota_can_be_lifted_while_the_oldest_helper_lacks_the_store` in `tests/usage/test_quota_edges.py`.

**Cost.** A user with a quota costs f + 1 times the reports and the listings.
