# A member that has lost its copy can drain, and leave its ledger waiting

**Found** by the simulation, in 2 of 3,000 `--rivals` seeds. A member's disk loses all of its copy, and the member drains before it hears of the epoch. If another member then restarts, the ledger waits for `tidepool forget`. Nothing is lost.

**Two changes to the checks had hidden it,** and are undone. A simulated operator forgot every drained member. And a member could drain unnoticed if any one of its entries had ever been destroyed.
Now it is excused only if its disk had no readable entry of that epoch when it drained. The planted bug `member_with_a_damaged_vote_drains_at_once` holds the check to that.

**Fix.** A drainer that has restarted first asks up to 64 living helpers for the ledgers that name it.

**What was left.** If etcd has lost the run and the other members are away, nobody can tell it. Counting a drained member as an emptied one would end the wait, but is safe only [for an id that may be used again](../drain-beside-a-dead-member.md).

**A mark in the store is not safe alone.** The idea was that a drainer whose links are all stored writes `.helpers/ID/drained`, and then counts as an emptied member without being asked. But a helper that has drained may start again under its id, also while the store is down, and the mark stays. It then votes with one fellow, that fellow comes back with an old disk, and a driver that cannot reach the marked helper goes on without the vote. That loses a saved block to one bad disk, to save a `forget`. The model shows it with `DROP=MARK_ENDS_THE_MEMBER`.

| What would make a mark safe | Cost |
|---|---|
| A member is named by an id that no later start may use once it has drained | Changes what `--id` means, and the links' format |
| A helper removes its mark before it takes a ledger | No helper could join a ledger while the store is down |
| The mark names epochs, which the drainer finds in the store's chains | Every drain reads the chain of every open run, since an emptied helper cannot tell that it is one |

The first [is built](../members-are-never-reused.md#a-member-that-drains-unaware), and with it the mark. A new folder under the same id is no longer that member, so its drain says nothing of the old one.

**Test.** Seed 150 of `--rivals`, in `simulation.rivals`, showed it again until this fix. `test_a_ledger_goes_on_without_an_emptied_member_that_has_drained` needs the mark.

**Cost.** One round of calls in such a drain, and 0.3 s if a helper is silent.
