# A list of masked arrays lost its masks

**Found** by the tester of open leads: masked values were published as data.

**Cause.** `numpy.asanyarray` drops the masks of a list's items.

**Fix.** All three calls gather them, at any depth.

**Test.** `tests/fields/test_masked_lists.py`.

**Cost.** Lists are walked once more.
