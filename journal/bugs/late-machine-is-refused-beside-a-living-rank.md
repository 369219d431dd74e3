# Late machine is refused beside a living rank

**Found by** a tester of C, Fortran and launches.

**How it shows.** An MPICH machine that starts 2 s late is refused if the first rank lives but has closed its connection between outputs. It is told that the run's ranks had gone.

**Cause.** `RunFinder::show_life` belongs to the connection, and ends with it.

**Fix.** A connection that was showing life leaves that to a *vigil*: a thread with a private connection, which ends 10 minutes after the launch began, or as the process exits. It still shows life only while the launcher's process runs.
The pool could not take a seat that is still held for life, since a killed rank's looks the same.

**Cost.** Only on the first machine of a launch that may look like another: a rank that lives on for a second after `close` has a few threads and sockets until then.

**Test.** `test_a_late_mpich_machine_joins_a_living_rank_that_has_closed_its_connection`.
