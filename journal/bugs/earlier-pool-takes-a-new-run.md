# A pool of release 0.3.0 takes a run that it cannot publish

**Found by** the tester of upgrades and restores.

**How it shows.** A run with a nodal field has a half-built step, and the operator goes back to 0.3.0. That pool opens the run, although the
manual says that it refuses. It saves the rest of the step, calls the first part malformed, and can neither publish nor drain. Upgrading again
mends it.

**Cause.** By reading: nodal records have changed, and neither they nor the run's declaration got a new version of their format.

**Not fixed.** No fix has been tried, and it has no test.
