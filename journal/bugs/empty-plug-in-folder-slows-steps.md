# An empty plug-in folder slows every step

**Found** by an independent test of the fixes to the operator's tools. A run that names a plug-in published 28 steps in 60 s, where it had published 100 in 0.8 s.

**Cause.** Since d0176ea a helper that cannot read a plug-in leaves it to another, and an empty folder counts as that. Each step then makes four attempts in turn.

**Fix.** That change stays, since without it one helper's bad mount marked a sound plug-in as failed for good. But the time went into the pauses between the attempts, so once a step has needed all four, the run's next one makes them at once.

**Test.** `test_an_empty_plugin_folder_makes_only_the_first_step_wait`.
It first allowed each helper to put off three steps, and failed once on two busy cores, where steps 1 to 5 took 50 ms each. If a backup makes the first step's last attempt, only it learns to skip the pauses.
The first member then still tries later steps once and logs a warning, while the backup publishes them. Pausing the first member for a second during step 0 showed that in three trials of three, with no later step taking over 0.4 s.
The test now requires that no step but the first is put off by all three helpers. Without the fix, all six are.

**The warning was false:** it said "cannot be published" of a step that the backup published at once. An analysis that has attempts left is now logged as put off, and the test requires that.
Teaching the first member to skip the pauses too was rejected: if only its own mount is bad, it would record a sound plug-in as failed.
