# A closed run's ledger could go only to the store

**Found** by an independent test of stored records. A run was closed while the store was full. Its members could not drain, and losing them 15 s apart lost five whole steps.

**Cause.** A handover of a closed run looked for no new members.

**Fix.** Every second attempt after a failure goes to new members, if the ledger lacks one or can be improved. An attempt waits 5 s for its snapshot, so a store that hangs counts as failing.

**Test.** The first of `tests/faults/test_closed_runs.py`, which fails without the fix.

**Cost.** Three probes every few seconds for each closed run, while the store fails.
