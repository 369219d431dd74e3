# An archived run's windows keep its name

**Found** by the tester of windows and deletion: `sea/a` is archived without `sea.over2/a`, and run again. The name `a` of `sea.over2` then gives the earlier run's means.
The new ones are the newest run and the timeline, under a name with a suffix.

**Cause.** Two runs of windows want one folder.

| Considered | Why not |
|---|---|
| The reader leads the name to the newer run | Listings and timelines open runs by their folders' names, and `rm --run a` would delete the new windows |
| The pool copies the earlier folder, and deletes it | That risks more than the bug: the snapshots may be gone |
| The new windows wait until the folder is free | The name still gives the old means, and the new run gets none |
| `open` refuses the run's name | A name is promised to be free once its run is archived, and the new run may want no windows |

**Fix.** In one folder, the pool renames the earlier windows if they are closed. Their new name comes from their uid, so a rival that acts late finds it taken, and cannot move the new ones.

**Test.** `test_a_run_s_name_gives_its_own_windows`.

**Cost.** A reader that has the earlier windows open must open them again.

**Still open** in a bucket or shards, which have no rename, and for earlier windows that are not closed, whose run may go on under another name. `test_a_run_s_name_gives_its_own_windows_on_shards` is expected to fail.
