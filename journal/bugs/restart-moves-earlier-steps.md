# Restart moves earlier steps

**Found by** a tester of the connectors.

**How it shows.** ParaView shows the steps before a restart at the restart's coordinates. An axis of 0, 1, 3 is drawn at 0, 10, 30.

**Cause.** Coordinates are no part of a grid's key, so the newest run's serve for all steps.

**Fix.** A grid's key has its coordinates, which are read once for each run.

**Test.** `test_paraview_shows_each_step_of_a_timeline_at_its_own_coordinates`.
