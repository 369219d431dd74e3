# An archived run's windows keep its name

**Open.** Found by the tester of windows and deletion: `sea/a` is archived without `sea.over2/a`, and run again. The name `a` of `sea.over2` then gives the earlier run's means.
The new ones are the newest run and the timeline, under a name with a suffix.

**Cause.** Two runs of windows want one folder.

| Considered | Why not |
|---|---|
| The reader leads the name to the newer run | Listings and timelines open runs by their folders' names, and `rm --run a` would delete the new windows |
| The pool renames the earlier folder | A bucket or shards have no rename. Copying and deleting published results, whose snapshots may be gone, risks more than the bug |
| The new windows wait until the folder is free | The name still gives the old means, and the new run gets none |
| `open` refuses the run's name | A name is promised to be free once its run is archived, and the new run may want no windows |

**Test.** `test_a_run_s_name_gives_its_own_windows` is expected to fail.
