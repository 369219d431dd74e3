# One writer's `missing_value` does not bear on the others' cells

**Found by** a tester of the fixes. Release 0.3.0 does the same.

**How it shows.** Two writers of whole steps each put half of a float64 field, in which every other cell is a mark. Only writer 0 gives the attribute, and only at step 0.
Both send step 1 from new processes. The result is read with xarray.

1. With `missing_value=1e20`, cells that hold its float32 form stay data, so a mean of 1 reads as about 1e19.
2. With `missing_value=-1` and `as_float32`, the valid -1.00000001 is stored as the mark, and masked.
3. With `missing_value=-999.9`, step 1 has `abs_error=0.1` and no fill value. One connection would refuse that. Here the marks are quantised into data.

Giving the attribute in every `put` avoids all three.

**Cause.** [The earlier fix](whole-steps-ignored-missing-value.md) keeps marks in `LastingMarks`, for one writer of one connection. The assembler checks nothing.

**Not fixed.** It has no test yet.
