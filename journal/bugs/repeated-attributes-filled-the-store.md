# Repeated attributes were stored for each writer and step

**Found** by a tester of the fixes. 32 writers gave a deck of 100 KB with each of 20 steps. The run took 71 MB, where release 0.3.0 took 3.8.

**Cause.** [The fix for dropped attributes](repeated-attribute-was-dropped.md) put every value into every record.

**Fix.** At first a writer only named a long value that it had sent before, which [could lose it](disputed-value-goes-with-its-step.md). Now long values travel in [parts of their own](../attributes-stand-alone.md), which are removed once the step is published.

**Test.** `test_a_long_attribute_is_stored_once_however_often_it_is_given`.
