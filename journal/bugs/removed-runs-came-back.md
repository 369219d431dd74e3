# A run whose folder was moved away came back, or passed for a later one of its name

**Found** by an independent test of the operator's tools. Archiving a run within a minute of its job made the pool write a part of its folder again, and every run of the simulation read as damaged. A backup of etcd with such a run kept three helpers
from draining. If the name had been used again, the new run's votes were dropped, or it got the old run's ledger from a helper that returned, or every helper aborted. Runs that came back from an archive outranked a later one.

**Cause.** Nothing told one life of a run's name from the next, and nothing asked whether the run was still there before writing.

**Fix.** A run's place in the order is now at least the time of its declaration, in milliseconds. Entries and ledgers carry that number, and generations are compared only if it is the same. A parked or restarted entry whose run is gone or replaced is removed.
Opening a run that the pool still has looks for the declaration, for 0.1 s at most, and fails if it is gone. Members and assemblers stop within seconds, and nothing is recorded in the folder. A live ledger is parked under `.removed/`, and its snapshot goes into the folder if that comes back. Restarted members keep the votes of a run that is only absent until they drain.
Holders may still write late packs, so a folder has lost its declaration only if it has its first manifest, or a file that is written together with the declaration.

**What failed.** At first a live entry was simply removed. A review showed that the folder, once it was back, named members that had dropped the ledger.
At first, too, the note that lists an unfinished run in `status` went while the folder was away, so the run was not listed once it was back. The note now stays, and names the run's number. An empty file beside it keeps it out of the limit of 200, and each listing looks for 16 such runs.

**Test.** `tests/cli/test_removed_runs.py`, and `test_an_unfinished_run_that_is_moved_back_is_listed_again`.

**Cost.** One read of the declaration in each of those steps, and a small file for each run that is moved while it is live or unfinished. Order across an archive rests on the helpers' clocks; among the runs in the store it does not.
