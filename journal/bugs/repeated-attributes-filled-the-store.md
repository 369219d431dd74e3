# Repeated attributes were stored for each writer and step

**Found** by a tester of the fixes. 32 writers gave a deck of 100 KB with each of 20 steps. The run took 71 MB, where release 0.3.0 took 3.8.

**Cause.** [The fix for dropped attributes](repeated-attribute-was-dropped.md) put every value into every record.

**Fix.** A writer sends a value of 256 bytes or more until a step with it is saved. Later steps have its digest, and the index of the step that had it. The assembler finds disputes by digest, and takes the value from the run's attributes at that index, which outlast deletion. A tester of the fix found that a value which was disputed there stayed lost, so that is now read from the step's packs. If they have been deleted, the step is reported too. A writer that hears of a dispute sends the value again.

**Test.** `test_a_long_attribute_is_stored_once_however_often_it_is_given` and `test_a_dispute_over_a_repeated_long_attribute_is_reported`.

**Cost.** An optional member of a part's table and of a sum. `salvage` lists such a value only with the step that had it.
