# `up` after an interrupted `down` replaced every seed

**Found** by an independent test of the operator's tools. Helpers 1 to 3 were still draining, so `up` started 4 to 6, and no token reached the pool any more.

**Cause.** A resize never went back to numbers that had become free.

**Fix.** The three lowest numbers, which every token names, take the place of higher ones, and a resize goes on until it has them.

**Tests.** `test_tokens_work_after_an_interrupted_down` in `tests/cli/test_stopping_pools.py`, and `ResizePlan.TheNumbersThatEveryTokenNamesComeBack`.

**Cost.** Such a resize starts and drains up to three helpers more.
