# `sys.exit(0)` inside a step lost it in silence

**Found** by a tester of the writers. The job exited with 0.

**Cause.** Leaving `with` abandoned the step, and an abandoned step is no loss.

**Fix.** Such an exit leaves the step open, so closing reports it. It is not submitted, since a signal's handler may exit between two puts.

**Test.** `test_an_exit_inside_a_step_does_not_lose_it_in_silence`.

**Cost.** None.
