# One block far ahead hung every helper that its ledger moved to

**Found** by an independent test of access and limits. A field with `every = 2^32 - 1` and one block of its 200th output stopped three helpers' event loops after a
resize, and then the next three.

**Cause.** A new `Publisher` walked every step index from the oldest unpublished one to the last with a vote. The same declaration had a second effect: a step
with no field due gets a manifest, so two blocks asked for four billion files.

**Fix.** The publisher goes through the steps that have votes. No other loop in a helper runs over indices without writing a file for each. A run whose most frequent field
has `every` over 10,000 is refused at `open`, with the remedy, `step_stride`. Stored runs of that kind still read. Other fields may be as rare as before.

**Tests.** The first two of `tests/cli/test_extreme_runs.py`. Both fail without the fix.

**Cost.** Such a declaration was accepted before, and took at least 18 s for each output. One small block can still cause 10,000 manifests, one after another.
Leaving empty steps out of the store would end that, but readers tell a lost manifest by the gap, and readers of earlier releases would stop at the first.
