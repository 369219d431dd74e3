# An archived run left a false alarm

**Found by** the tester of the core. A member was killed with a step half built. The job finished, the other members drained, the folder was archived, and the member came back. `status` then said for good that saved blocks were out of reach, and `failures` did not return.

**Cause.** A helper keeps its votes of a run that has left the store, since the folder may return. The search for blocks went through those too, and their blocks had left with the folder.

**Fix.** It goes only through the copies of runs that the pool has, and leaves out those of an abandoned attempt.

**Test.** `test_the_published_blocks_of_an_archived_run_are_not_missed`.

**Cost.** A run that neither etcd nor the store can show raises no such alarm until one of them does.
