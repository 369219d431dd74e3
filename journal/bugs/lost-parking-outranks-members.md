# The snapshot of a parking that lost can outrank the members that won

**Found** by reading the code, and then shown with a store that a test puts into that state. It is open.

**How it shows.** A parking writes its snapshot late, and loses to a handover to members. The store is away, so those members are not recorded. etcd is lost before the store returns. A job then opens the run before
any old or new member has started, and the ledger goes on from the snapshot, without the blocks that were saved since.

**Cause.** `newest_in_store` takes any snapshot that is later than the last record. A member that starts in time writes the missing record, which counts before a snapshot of its generation.

**Why it is not fixed.** The store looks the same after a parking that won, if etcd was lost before the snapshot was marked as free. Going back to the recorded members instead would block that run for good: they have dropped their copies,
or have drained.

**A failed attempt** let a snapshot outrank the last record only if a parked entry, a claim, a free mark or a new file showed that a parking had won. Old members kept a note of the parking until they had written that file.
The test passed, and so did the simulation. But an independent test of the core then moved a run's folder out of the store just after its parking, and put it back: the entry and the notes had gone, and the run was busy for good, 4 times of 4.
That takes no fault, where this bug takes three, so the change was not kept. It makes every parking depend on a proof that can be lost. Another attempt should ask the recorded members whether they know of a successor, and fall back on the snapshot if none does.

**Test.** `test_the_snapshot_of_a_parking_that_lost_does_not_outrank_unrecorded_members`, expected to fail.
