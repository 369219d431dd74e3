# After a restart, a user who was over the quota stored another

**Found by** the tester of the core. Release 0.3.0 has it too.

**How it shows.** A user has 11.5 MB in closed runs, under a quota of 10 MB, in a bucket with 200 other simulations and 20 ms for a request. After `down` and `up`, her next job saves 10.5 MB more.

**Cause.** Only a survey of the whole store finds a user's runs that are not in use. Until its first has ended, an accountant answers with a guess that lacks them. The guess gives way to what any helper has heard before, but after a restart none has heard anything. With no run in the pool, the survey does not even begin.

**Tried.** Taking the quota for used up while the count is a guess. The test then passed, but with a quota of 1 GB the same user, who had 8 MB, was refused too. So every user with a quota would be stopped after each restart, for as long as the survey lasts, and no send may wait for the store. It was dropped.

**Fix.** The oldest helper leaves each user's count in the store, by simulation: `.users/USER/count`. A new accountant reads it with the quota, takes each figure until it has measured that simulation, and measures those simulations first. The file is written when the set of simulations changes, when the total has moved by a sixteenth, and once the total is at rest. It is only a start, so a missing, damaged or outdated one is mended by the next survey.

A list of the user's runs with no figures was the first plan. It leaves a gap for as long as the user's own runs take to measure, and no send may wait for that. The test's second case shows it.

**What is left.** A store that an earlier release wrote has no counts until its first survey. A user without a quota is measured only by surveys, so a quota that is set later may start from a figure of up to a survey ago.

**Test.** `test_a_quota_stays_used_up_after_a_restart_while_the_store_is_surveyed`, with another user's runs slow to read, and with the user's own.
