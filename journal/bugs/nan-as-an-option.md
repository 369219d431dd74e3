# NaN passed the checks of ranges

**Found by** an independent test, once.

**Symptom.** `--idle-time nan` was accepted, and ledgers then moved all the time.

**Cause.** CLI11 refuses a value below or above a range, and NaN is neither.

**Fix.** Every real option of every command refuses NaN, in one place. A fill value may still be NaN.

**Test.** `tests/cli/test_numbers.py::test_only_a_fill_value_may_be_nan`, which fails on 598ee29.

**Cost.** None.
