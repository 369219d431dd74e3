# `init` takes a prefix of etcd that is in use

**Found by** the tester of open leads.

**How it shows.** Both pools' helpers serve in one view. The first pool has a lasting alert, the second's jobs cannot open or save, and no
message names the prefix.

**Cause.** By reading: neither `init` nor a joining helper checks whose the prefix is.

**Not fixed.** No fix has been tried.

**Test.** `test_a_second_pool_stays_out_of_a_prefix_of_etcd_that_is_in_use` in `tests/open_bugs/test_setting_up.py` is expected to fail.
