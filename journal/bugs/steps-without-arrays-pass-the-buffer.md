# Steps without arrays passed the buffer

**Found** by a tester of the writers. In an outage a writer held 530 MB with a buffer of 34.

**Cause.** Only an array asked for room.

**Fix.** Once a writer has ended 4 MiB of steps that asked for none, beginning the next waits for room. To wait at every beginning would hang programs that give a timeout only to `put`.

**Test.** `test_steps_that_have_only_attributes_are_held_to_the_buffer`.

**Cost.** Beginning such a step can wait, and time out.
