# A new run counted as older than one that was left

**Found** by independent tests of the clients and of the operator's tools. After two old runs' folders were moved away, a simulation's name and timeline gave an older run's values.

**Cause.** A run's place in the order was the number of folders beside it.

**Fix.** It is one more than the highest that the others have. `NAME/.order` remembers which declarations have been read, so that a new run reads at most about 16. It is only a shortcut, and may be lost or old.

**Test.** `Results.ANewRunIsTheNewestWhicheverFoldersCameAndWent`.

**Cost.** The first new run of a simulation with many older ones reads all their declarations. Runs that were already declared in the wrong order stay so.
