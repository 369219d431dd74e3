# Features ignore a stretched axis

**Found by** a tester of values and analysis.

**How it shows.** In whole steps, a feature's centroid, volume and mass ignore a stretched axis. A centroid lay at 21.5 on an axis from -0.96 to 0.96. Declared runs are right.

**Cause.** `link_coordinates` is not run for the fields that the assembler analyses.

**Not fixed.** It has no test yet.
