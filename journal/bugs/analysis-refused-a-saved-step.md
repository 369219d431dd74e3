# An analysis refused a saved step, and with it every drain

**Found** by the tester of values and analysis: a field with `drop_snapshots` and pictures, or coordinates with a spacing and pictures, was never published, and `down` failed.

**Cause.** A share was checked as a declaration of one field, with the rules that tie fields together. The refusal was retried for ever.

**Fix.** A share gets `normalize_field`, as a writer's field does. If helpers still call it invalid, the analysis is recorded as failed and the step is published.

**Test.** `tests/analysis/test_analysed_options.py`. No known input reaches the second part, which has no test.

**Cost.** None.
