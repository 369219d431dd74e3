# A disputed attribute reads as the step before had it

**Found** by a tester of the ADIOS2 engine. Ranks gave an attribute that differed by rounding, and readers got 0.1 for 0.3. Only the writers are told.

**Cause.** A disputed attribute changes nothing, and attributes last.

**Not fixed.** A file of attributes cannot take one away, so that needs a new format. Readers would also have to refuse a field whose `scale_factor` has gone, or they would give other wrong values.
`test_a_disputed_attribute_does_not_read_as_the_step_before_had_it` is expected to fail.
