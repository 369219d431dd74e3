# A repeated attribute was dropped

**Found** by the tester of the writers: another writer's value from one step held for good, and the dispute went unreported.

**Cause.** A record left out the attributes that its own writer's last step had, though the run's might differ.

**Fix.** Records always have them.

**Test.** `test_a_repeated_attribute_counts_in_each_step_that_gives_it`. `Part.AnotherProgramsResendHasTheSameDigest` now expects them in the table.

**Cost.** They were [stored for each writer and step](repeated-attributes-filled-the-store.md).

**A regression,** which that tester found too: a step with attributes waits until the one before is published, so a constant `long_name` took the lag on a slow S3 from 0.4 to 17 s.
The assembler now drops a step's attributes if the step before has the very same, which gives 0.6 s. The test is `test_manifests_of_whole_steps_that_repeat_an_attribute_wait_for_the_first`.
