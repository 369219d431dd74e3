# One block far ahead hung every helper that its ledger moved to

**Found** by an independent test of access and limits. A field with `every = 2^32 - 1` and one block of its 200th output stopped three helpers' event loops after a
resize, and then the next three.

**Cause.** A new `Publisher` walked every step index from the oldest unpublished one to the last with a vote. The same declaration had a second effect: a step
with no field due gets a manifest, so two blocks asked for four billion files.

**Fix.** The publisher goes through the steps that have votes. No other loop in a helper runs over indices without writing a file for each.

At first a run whose most frequent field has `every` over 10,000 was refused too. That broke programs that keep to the stated limits, so it is accepted again. A drainer leaves such a long row of empty steps to the
helpers that come after it, and so does not hold up `down`.

**Tests.** The first two of `tests/cli/test_extreme_runs.py`. Both fail without their fix.

**Cost.** Each step between two outputs takes a manifest, at some 500 a second, and the later output waits for them. `down` may leave it unpublished until the pool is up again.
Leaving empty steps out of the store would end that, but steps must appear with no gap, readers tell a lost manifest by one, and readers of earlier releases would stop at the first.
