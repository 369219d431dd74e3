# Late machine is refused beside a living rank

**Found by** a tester of C, Fortran and launches.

**How it shows.** An MPICH machine that starts 2 s late is refused if the first rank lives but has closed its connection between outputs. It is told that the run's ranks had gone.

**Cause.** `RunFinder::show_life` belongs to the connection, and ends with it.

**Not fixed.** `test_a_late_mpich_machine_joins_a_living_rank_that_has_closed_its_connection` is expected to fail.
