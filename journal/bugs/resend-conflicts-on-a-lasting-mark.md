# A resend conflicted on a missing value of an earlier step

**Found** by a tester of the fixes. Step 0 gave a field's `missing_value`, and step 1 had a cell with that value in the other precision. A restarted program that sent step 1 again got a conflict.

**Cause.** A part's digest was of its cells after such twins were replaced, and only the connection that gave the mark knew it.

**Fix.** The digest ignores `missing_value`, as in release 0.3.0. With `as_float32`, a value that rounds to the mark is still stored differently by a writer that lacks the mark. That conflict is a true one, and such a writer [is told](another-writers-missing-value.md).

**Test.** `test_a_resend_does_not_depend_on_an_earlier_steps_missing_value`.

**Cost.** A field with both a fill value and a missing value is scanned once more.
