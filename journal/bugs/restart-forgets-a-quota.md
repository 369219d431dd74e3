# After a restart, a user who was over the quota stored another

This is not fixed.

**Found by** the tester of the core. Release 0.3.0 has it too.

**How it shows.** A user has 11.5 MB in closed runs, under a quota of 10 MB, in a bucket with 200 other simulations and 20 ms for a request. After `down` and `up`, her next job saves 10.5 MB more.

**Cause.** Only a survey of the whole store finds a user's runs that are not in use. Until its first has ended, an accountant answers with a guess that lacks them. The guess gives way to what any helper has heard before, but after a restart none has heard anything. With no run in the pool, the survey does not even begin.

**Tried.** Taking the quota for used up while the count is a guess. The test then passed, but with a quota of 1 GB the same user, who had 8 MB, was refused too. So every user with a quota would be stopped after each restart, for as long as the survey lasts, and no send may wait for the store. It was dropped.

**Not tried.** Accountants could keep each user's last count in the store, as a floor until the survey ends. That is a new format. Surveying at the start would only shorten the gap.

**Test.** `test_a_quota_stays_used_up_after_a_restart_while_the_store_is_surveyed` is expected to fail.
