# A timeline left out an older run's steps in silence

**Found** by an independent test of the clients. A run left two steps unpublished, its restart began after them, and neither `export` nor xarray said so.

**Cause.** Only the newest run was asked what it lacks.

**Fix.** Each run is, up to the first step of the run that replaces it.

**Test.** `Layout.ATimelineNamesTheUnpublishedStepsBeforeARestart`. It costs a few requests for each run that ends before its successor begins.
