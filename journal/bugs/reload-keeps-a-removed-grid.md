# Reload keeps a removed grid

**Found by** a tester of the connectors.

**How it shows.** If a run is removed and made again, ParaView's Reload Files shows the new values on the old grid and times. Open it anew. There is no message.

**Cause.** `_vtk/catalog.py` takes the new run's steps for those that it knows under the same name and numbers.

**Fix.** The catalog starts again if a run's uid has changed. A time that differs from a step's only by rounding now picks that step, not the one before.

**Test.** `test_reloading_knows_a_new_run_of_the_same_name`.
