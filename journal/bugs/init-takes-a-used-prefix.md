# `init` takes a prefix of etcd that is in use

**Found by** the tester of open leads.

**How it shows.** Both pools' helpers serve in one view. The first pool has a lasting alert, the second's jobs cannot open or save, and no
message names the prefix.

**Cause.** By reading: neither `init` nor a joining helper checks whose the prefix is.

**Fix.** `init` refuses a prefix under which helpers run. A helper stays out while those that have leases refuse its key, and logs why. The prefix of a stopped pool can be used again, since that is how a key is changed.

**Test.** `test_a_second_pool_stays_out_of_a_prefix_of_etcd_that_is_in_use` in `tests/cli/test_pool_identity.py`, and the next.

**Cost.** None.
