# The snapshot of a parking that lost can outrank the members that won

**Found** by reading the code, and then shown with a store that a test puts into that state. It is open.

**How it shows.** A parking writes its snapshot late, and loses to a handover to members. The store is away, so those members are not recorded. etcd is lost before the store returns. A job then opens the run before
any old or new member has started, and the ledger goes on from the snapshot, without the blocks that were saved since.

**Cause.** `newest_in_store` takes any snapshot that is later than the last record. A member that starts in time writes the missing record, which counts before a snapshot of its generation.

**Why it is not fixed.** The store looks the same after a parking that won, if etcd was lost before the snapshot was marked as free. Going back to the recorded members instead would block that run for good: they have dropped their copies,
or have drained. A fix has to ask those members whether they know of a successor, fall back on the snapshot if none does, and let `forget` name them meanwhile. It must also keep a restored entry from being corrected to that snapshot, whose settling marks it as free.
That changes what every restore relies on, and has not been tried.

**Test.** `test_the_snapshot_of_a_parking_that_lost_does_not_outrank_unrecorded_members`, expected to fail.
