# A repeated attribute was dropped

**Found** by the tester of the writers: another writer's value from one step held for good, and the dispute went unreported.

**Cause.** A record left out the attributes that its own writer's last step had, though the run's might differ.

**Fix.** Records always have them.

**Test.** `test_a_repeated_attribute_counts_in_each_step_that_gives_it`. `Part.AnotherProgramsResendHasTheSameDigest` now expects them in the table.

**Cost.** They are sent and stored each time that they are given, and such a step's analyses wait until the step before is published.
