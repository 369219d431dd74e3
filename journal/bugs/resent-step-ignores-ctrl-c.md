# Beginning a step again ignored Ctrl-C

**Found** by a tester of the writers. While the pool was silent, Python's `sim.step()` blocked for all of `open_timeout`.

**Cause.** It waited in one call to the library, as could `finish`.

**Fix.** The question to the pool outlasts a call, so both wait in slices. C has `tidepool_step_begin_within` for that.

**Test.** `test_beginning_a_step_again_answers_ctrl_c_while_the_pool_is_silent`.

**Cost.** `wait_timeout` limits that wait too.
