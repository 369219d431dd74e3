# Pools of two Unix accounts could not pass a run on

**Cause.** `.ledgers/UID` had mode 0700, since it may hold a private run's declaration.

**Fix.** It admits the group too if that may write in `.ledgers/`, as it must for such pools. Whoever can write there could put a folder of their own in its place, so the mode kept nothing from them.

**Test.** `test_pools_of_two_accounts_that_share_a_group_pass_a_run_on`.
