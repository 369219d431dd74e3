# Reader gets replaced steps

**Found by** a tester of the connectors.

**How it shows.** An ADIOS2 reader can get an earlier job's steps while a new job writes the file anew, or steps that a restart has superseded. It got 0 1 2 103 104 where BP5 gives 100 to 104.

**Cause.** Nothing records that a run replaces the earlier ones until it has published a step. `bindings/adios2/input.cpp` also looks for a restart only when its list of steps is used up.

**Not fixed.** It has no test yet.
