# Finish is refused after workers

**Found by** a tester of the writers.

**How it shows.** `finish` is refused if a worker process wrote the last whole step. Open the run again first. It says that the writer has ended no step.

**Cause.** `Writer::finish` goes by the steps that its own connection has counted.

**Not fixed.** `test_a_writer_may_finish_with_a_step_that_its_worker_wrote` is expected to fail.
