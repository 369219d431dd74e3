# A pool with stuck steps or a lost member of etcd was "Healthy"

**Found** by an independent test in a browser, and by reading the manual's own list of limits.

| State | Cause | Fix |
|---|---|---|
| A run had left the pool with seven complete steps behind an incomplete one | Only a ledger's members gave a backlog | The snapshot's complete steps are counted, and are an alert until the run is closed |
| A closed run's snapshot was damaged, or the runs that had left could not be listed | A closed run was never judged, and the listing's error was only printed | Both are alerts |
| Over 200 runs had left with unpublished blocks, and a stuck one was among the rest | Only 200 are read | That some are unchecked is an alert. It lasts until runs are archived or deleted |
| etcd had lost a member | The check was one write, which needs only a quorum | Each member is read from too |
| A run stayed on the page after `rm --all` | A closed run was never read again | Up to four are in each look |

**Tests.** In `tests/dashboard/test_unknowns.py` and `tests/faults/test_unheard_ranks.py`.

**Cost.** A read from each member of etcd for a check, and a few reads of the store for each closed run on the page.

**Rejected.** An alert for a closed run's stuck steps. Only deleting the run, with its published steps, could end it. Closing is how an operator gives them up, and the backlog still shows.
