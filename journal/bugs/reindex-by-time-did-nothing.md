# `reindex(time=...)` left the values alone

**Found by** a tester of the readers, as a lead.

**How it showed.** It added a dimension `time` to the dataset, and left each variable along `step`, in silence.

**Cause.** `time` has [no index](time-index-broke-xarray.md), and xarray takes such a name for a new dimension.

**Fix.** The backend wraps xarray's `reindex`, which `reindex_like` uses too. If it is given our times, those become the dimension first.

**Test.** `test_reindexing_by_time`.

**Cost.** One more private function of xarray is replaced for the whole process.
