# An empty plug-in folder slows every step

**Found** by an independent test of the fixes to the operator's tools. A run that names a plug-in published 28 steps in 60 s, where it had published 100 in 0.8 s.

**Cause.** Since d0176ea a helper that cannot read a plug-in leaves it to another, and an empty folder counts as that. Each step then makes four attempts in turn.

**Fix.** That change stays, since without it one helper's bad mount marked a sound plug-in as failed for good. But the time went into the pauses between the attempts, so once a step has needed all four, the run's next one makes them at once.

**Test.** `test_an_empty_plugin_folder_makes_only_the_first_step_wait`.
