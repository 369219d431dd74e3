# Late machine is refused beside a living rank

**Found by** a tester of C, Fortran and launches.

**How it shows.** An MPICH machine that starts 2 s late is refused if the first rank lives but has closed its connection between outputs. It is told that the run's ranks had gone.

**Cause.** `RunFinder::show_life` belongs to the connection, and ends with it.

**A fix was undone.** A closing connection left a thread with a connection of its own, which showed life for the launch's first 10 minutes. The late machine then joined.
But a tester's rank was aborted when it closed its descriptors after `close`, and a finished simulation's folder came back after it was moved away. Both are worse than the refusal.

The pool cannot take a seat that is still held for life, since a killed rank's looks the same. A separate process that shows life has not been tried.

**How it ended.** The pool no longer tells launches apart: each rank [computes its run](../computed-runs.md) from a token of its job. A launch with no token is refused at once, on every machine. `test_a_late_machine_joins_a_living_rank_that_has_closed_its_connection` shows the first, and `test_a_launch_on_several_machines_that_may_look_like_an_earlier_one_is_refused` the second.
