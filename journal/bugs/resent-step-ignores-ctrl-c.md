# Beginning a step again ignores Ctrl-C

**Found by** the tester of the writers.

**How it shows.** While the pool does not answer, `sim.step()` for a saved step runs no signal handler for 30 s, or for ever with no
`open_timeout`.

**Cause.** By reading: the binding makes one call, in which `Writer::begin_step` waits for the pool to find the step.

**Not fixed.** No fix has been tried.

**Test.** `test_beginning_a_step_again_answers_ctrl_c_while_the_pool_is_silent` in `tests/open_bugs/test_one_fault.py` is expected to fail.
