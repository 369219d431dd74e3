# A late link or snapshot destroyed the votes of the next run of the name

**Found** by the tester of the ledger. In a bucket, one helper's PUT of a closed run was seconds late, and landed in the run that had taken its name. A SAVED block was neither published nor salvaged.

**Cause.** Both runs had the same keys.

**Fix.** In a bucket or in shards, a run whose name has been used is nested under its uid. [A run's folder](../run-folder.md) has the design.

**Test.** `Namesakes.NoPausedChangeReachesTheNextRunOfTheName`.

**Cost.** See the design.
