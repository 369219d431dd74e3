# Statistics dropped a complex cell with the fill value in one part

**Found** by a tester of open leads. With a fill value of 0, 1+0j and 4j counted as no data.

**Cause.** The parts were taken for the components of a vector.

**Fix.** A complex value has no data only if both parts are the fill value: in the figures of each part, of both and of the magnitude, and in all analyses.

**Test.** `test_a_complex_cell_with_the_fill_value_in_one_part_is_data`.

**Cost.** A complex chunk that has the fill value is scanned once more. Stored steps keep their figures.
