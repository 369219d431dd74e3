# Short windows that expired cost a run its checkpoints

**Found** by the tester of windows and deletion: a user's `--keep-last` deleted short windows while their snapshots waited for a long one. Those then stayed for good, and pushed the checkpoints out.

**Cause.** The only proof that a field had been averaged was the window's own manifest.

**Fix.** Each window leaves a receipt with its results' names in its source's folder. A snapshot with neither stays, and does not count among the last steps.

**Test.** The tests `Model.*`, whose users' rules reach the windows.

**Cost.** A small file for each window, until `rm --all`.
