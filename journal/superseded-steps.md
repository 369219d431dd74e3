# Steps that a restart supersedes

**Problem.** After steps 0 to 9, a restart of steps 2 and 3 made the timeline 0 to 3, and nothing named the other six. Deleting a restart put the older run's abandoned
steps back in silence, even between two other runs, which joined two histories.

| Option for a deleted restart | Why not, or why |
|---|---|
| Bring the steps back, and say so | The next reader is not told, and freeing room changes what the timeline means. |
| Never bring them back | A mistaken restart could not be undone. Stores in which a user has undone one so would lose steps from their timeline. |
| A mark `supersedes`, which `--restore-older` removes | Chosen. A run that an earlier release deleted has no mark, and reads as it did. |

The mark is written before `deleted`, so an interrupted `rm` never shows the old steps.

Each run's stretch of the timeline now follows from the declarations and one byte of its first manifest. Listing, looking up a step and naming what is left out
share that. So `timeline[n]` lists no steps: 0.18 ms at both 400 and 4,000 steps, where it took 1.6 and 10 ms. Only steps whose number the timeline lacks are named, so
the usual restart, which overtakes its forerunner, warns of nothing.
