# A late rank could not join its launch's run while the store was down

**Found by** an independent test of the fix that lets [the pool name runs](../two-launches-had-one-name.md), which had caused it.

**Symptom.** With the store full, `open` failed for the ranks of a node that had not yet opened the launch's run, although the run was open and taking blocks.

**Cause.** A helper answered FIND_RUN from memory only if it had answered that very machine, or that launch, before. Otherwise it wrote to the store.

**Fix.** The helper that gives a launch its run tells all the others. For a mark that does not recur, that news is the answer. For one that may, the store is still asked first, since it knows every machine of
the earlier launches. If it fails or takes a second, a machine joins the launch of the news if it had started by then, and is not the first machine with another process.

Taking any open run with the wished name would have needed no message, but that run may be another launch's.

**Test.** `tests/writer/test_late_ranks.py`, which fails without the fix.

**Cost.** One message to each helper for each launch, until [a few elders](../costs-that-grew-with-scale.md) took the news over. These still wait for the store: a machine of a launch that looks like others, if it
started after the first had opened the run, and a new launch of Open MPI on several machines that joins an open run through `TIDEPOOL_RUN`.
