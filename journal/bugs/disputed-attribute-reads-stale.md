# A disputed attribute reads as the step before had it

**Found** by a tester of the ADIOS2 engine. Ranks gave an attribute that differed by rounding, and readers got 0.1 for 0.3. Only the writers are told.

**Cause.** A disputed attribute changes nothing, and attributes last.

**Fix.** A dispute is a change too: the step stores a *withdrawal*, a value that no writer may give, so layers merge as before. It also hides a declared attribute.
A repeated value that the store has lost is withdrawn likewise. A run of windows had the same fault, so a window withdraws what its steps no longer have. The ADIOS2 reader takes it out of its IO.

A `scale_factor` or `missing_value` that has gone needs no new rule. xarray and the exports already refuse steps that differ in one.

**Cost.** Such a file has version 2, which readers of 0.3.0 refuse. A writer that gives an attribute only once must give it again after a dispute.

**Tests.** `test_a_disputed_attribute_is_absent_until_a_step_gives_it_again`, `test_a_disputed_attribute_does_not_keep_its_earlier_value` and `test_a_window_does_not_keep_an_attribute_that_its_steps_have_disputed`.
`test_a_repeated_attribute_counts_in_each_step_that_gives_it` had asserted the stale value.
