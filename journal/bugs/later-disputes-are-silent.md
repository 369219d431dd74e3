# Later disputes were silent

**Found** by a tester of the writers. After a connection had reported one, later steps lost a scalar or their time with no error. Nor was any reported once the run was closed.

**Cause.** A connection told of only one, the roster kept only the latest, and closing dropped that.

**Fix.** A process tells of each once. The roster keeps the latest 16, and so does a closed run's snapshot, which answers writers that leave later. A process that has ended before its step is complete cannot be told.

**Test.** `tests/client/test_disputed_scalar.py`.

**Cost.** Leaving a closed run costs a look at its snapshot, which ranks share. Leaving a run that is being closed waits for that.
