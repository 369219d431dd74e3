# A member that has lost its copy can drain, and leave its ledger waiting

**Found** by the simulation, in 2 of 3,000 `--rivals` seeds. A member's disk loses all of its copy, and the member drains before it hears of the epoch. If another member then restarts, the ledger waits for `tidepool forget`. Nothing is lost.

**Two changes to the checks had hidden it,** and are undone. A simulated operator forgot every drained member. And a member could drain unnoticed if any one of its entries had ever been destroyed.
Now it is excused only if its disk had no readable entry of that epoch when it drained. The planted bug `member_with_a_damaged_vote_drains_at_once` holds the check to that.

**Fix.** A drainer that has restarted first asks up to 64 living helpers for the ledgers that name it.

**What is left.** If etcd has lost the run and the other members are away, nobody can tell it. Counting a drained member as an emptied one would end the wait, but is safe only [for an id that may be used again](../drain-beside-a-dead-member.md), and has not been modelled.

**Test.** Seed 150 of `--rivals`, in `simulation.rivals`, showed it again until this fix. `test_a_ledger_goes_on_without_an_emptied_member_that_has_drained` shows what is left, and is expected to fail.

**Cost.** One round of calls in such a drain, and 0.3 s if a helper is silent.
