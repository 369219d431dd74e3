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

**The first fix** renamed the earlier windows. That needed one folder, and windows that were closed.

**How it ended.** Each run of windows has [a folder for its uid](../one-layout.md), and the newer one takes the name by a pointer. Nothing is renamed, and the earlier windows are listed as `RUN~UID`.

**Tests.** `test_a_run_s_name_gives_its_own_windows`, the same `_on_shards`, and `RunNames.ALateTakeOverFindsItsNumberTaken`.
