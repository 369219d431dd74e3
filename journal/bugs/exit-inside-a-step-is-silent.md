# Exit inside a step is silent

**Found by** a tester of the writers.

**How it shows.** `sys.exit(0)` inside `with sim.step(...)` drops the step with no message, and the job exits with 0. Without `with`, the same exit fails and names the step.

**Cause.** `StepWriter.__exit__` abandons the step on any exception, and an abandoned step is not reported.

**Not fixed.** `test_an_exit_inside_a_step_does_not_lose_it_in_silence` is expected to fail.
