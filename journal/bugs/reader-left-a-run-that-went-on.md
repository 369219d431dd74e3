# An ADIOS2 reader left a run that went on

**Found by** a tester of the connectors.

**How it showed.** A second job of the same name died in its first step. A reader of the first job got none of its later steps, and `EndOfStream` once the dead run was closed.

**Cause.** The reader waited only on the newest run.

**Fix.** Until that run has a step, the reader lists the timeline again each second. A run that was closed without a step is passed over.

**Test.** `test_a_reader_stays_with_its_job_if_a_later_one_ends_without_a_step`.
