# `finish` was refused after workers had written the steps

**Found** by a tester of the writers. It said that the writer had ended no step.

**Cause.** It went by the count that its connection had made at `open`.

**Fix.** It asks the pool about a step beyond those that it knows, within its own timeout.

**Test.** `test_a_writer_may_finish_with_a_step_that_its_worker_wrote`.

**Cost.** None.
