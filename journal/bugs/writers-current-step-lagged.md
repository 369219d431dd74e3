# An ADIOS2 writer's `CurrentStep` lagged

**Found by** a tester of the connectors.

**How it showed.** Between steps it gave 0 0 1 0 3 4, where BP5 gives 0 to 5.

**Cause and fix.** It was set as a step began. It is now the number of the open or next step, and opens the run to learn that.

**Test.** `test_random_calls`.
