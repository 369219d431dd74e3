# Reload keeps a removed grid

**Found by** a tester of the connectors.

**How it shows.** If a run is removed and made again, ParaView's Reload Files shows the new values on the old grid and times. Open it anew. There is no message.

**Cause.** `_vtk/catalog.py` takes the new run's steps for those that it knows under the same name and numbers.

**Not fixed.** It has no test yet.
