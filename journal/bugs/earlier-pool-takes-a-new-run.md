# A pool of release 0.3.0 takes a run that it cannot publish

**Found by** the tester of upgrades and restores.

**How it shows.** A run with a nodal field has a half-built step, and the operator goes back to 0.3.0. That pool opens the run, although the
manual says that it refuses. It saves the rest of the step, calls the first part malformed, and can neither publish nor drain. Upgrading again
mends it.

**Cause.** By reading: nodal records have changed, and neither they nor the run's declaration got a new version of their format.

**Fix.** Epochs have version 2. A pool must read a run's newest epoch to open or close it, and this release writes one before it takes a block.
The real 0.3.0 then refused `open` and `close` with "has format version 2", changed no file of the run, and stopped cleanly.

| New version for | Why not |
|---|---|
| The records | The earlier pool meets them only after it has saved the rest of the step |
| The declaration | It is never rewritten, so a run that 0.3.0 began would stay open to it. Its readers would lose every new run |

**Cost.** Readers of 0.3.0 cannot tell the state of an unclosed run that has been idle, so their `ls` fails.

**Test.** `test_a_run_that_has_gone_on_has_an_epoch_which_that_release_refuses`.
