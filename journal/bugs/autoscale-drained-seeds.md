# `autoscale` drained the seeds

**Found by** an independent test of the operator's tools.

**Symptom.** If the pool file spelt a seed's host otherwise than the helper advertised it, the hook was told to drain that helper, and new jobs could not connect. `seeds` took it for gone.

**Cause.** Both compared addresses as text.

**Fix.** `identify_seeds` asks each seed who it is, since no rule on names covers a machine with several networks. A seed that does not answer is matched by port and by the helpers' own rule for host names.
`seeds` keeps the file's spelling.

**Test.** `tests/cli/test_operator_files.py::test_seeds_that_are_spelt_otherwise_are_kept_and_never_drained`, which fails on 598ee29.

**Cost.** A helper's report has its id. A shrink waits up to a second for a silent seed. One that is silent just then, and is given by an unrelated name, is not recognised.
