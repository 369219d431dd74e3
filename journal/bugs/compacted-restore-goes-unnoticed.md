# Helpers miss a restore of etcd that was compacted

This is not fixed.

**Found** by a tester of the operator's tools. etcd is backed up. The helpers are later restarted in their folders, and a newer run has blocks saved.
etcd is then restored, with its revision moved past the old one and compacted there, before the helpers reach it. No helper restarts, each takes no further part, and the job stays BUSY.
SIGTERM ends each with status 0 and no ledger parked, so deleting the folders loses the saved blocks. It still shows with the fix for [a displaced helper](displaced-helper-ended-as-drained.md).

**Cause,** read from the code. `History::has_witness` takes "has been compacted" as proof that nothing went back. `Membership::maintain` then takes the helper's own earlier entry for a newcomer's, although it is among its `former` incarnations.

**Test.** None yet. With etcd 3.4, puts to another key and `compact` make that state.
