# `series` misread a field that had changed

**Found** by a tester of values and analysis. It gave another component for `(5, -1)`, other cells for index arrays with a negative entry, and one cell of an array that later became a scalar.

**Cause.** It compared only the boxes that it read along the grid, and nothing for a scalar.

**Fix.** It compares the index itself, resolved for each step's shape and components, and each step's kind.

**Test.** `tests/reader/test_changing_fields.py`.

**Cost.** `tidepool_results_sample` has `kind` where it had padding.
