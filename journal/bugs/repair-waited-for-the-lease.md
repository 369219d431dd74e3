# With the store down, repair waited for the lease

**Found** by the project's own test of two losses in turn, which lost a block. The test was then changed to wait for the repair, and the window was stated as a limit.

**Cause.** A record was copied only once its partner's lease had expired, and only by its packer. A store that hung was noticed only after 5 s, by the writer and again by the rebuilder.

**Fix.** A record whose partner has gone is written at once, and copied if the store has not taken it in half a second. A second task rebuilds from other helpers while the first waits for the store.
Records whose holders share a failure domain are treated in the same way as soon as the pool has another.

One class, `Presence`, says who has gone, for copies and for stripes. It asks each partner once a second, and suspects one that has not answered a second later. It waits in two parts, so that a helper
which was itself paused reads its links first. A false suspicion costs a copy, and drops nothing.

**A wrong guess.** The first fix sent nothing while a link stayed open, and left a power loss to the lease, on the ground that a shorter wait only moves the limit. But the promise is that machines may be lost
a lease apart, and a repair that begins at the end of the lease cannot keep it.

**Tests.** `test_two_machines_lose_power_a_lease_apart_while_the_store_is_down` lost blocks before, with a hung store. In `tests/publish/repair_test.cpp`, on the simulated clock, a record has its copy within 1 s of
a process's end and a rebuilt one within 2 s. After a power loss both have it within 4 s, and sixteen machines lose power a lease apart.

**Cost.** One small call a second for each pair of helpers that share records. A helper that is silent for 1 to 2 s has its records written early, in smaller packs. A store that takes over half a second for a pack makes the
pool copy them as well.

**What is left.** Two losses before the repair has ended destroy a block, and no repair can change that. Two copies, or one parity, hold enough for one loss; when both disks go in the same instant, the bytes are nowhere. With k copies the same is true of k losses,
and the promise is for one. Nor can the window be zero: the survivor must first learn of the loss and send the bytes. `test_both_holders_are_lost_at_once_after_the_acknowledgement` is expected to fail.

**Tried against the limit,** by a second reader, on paper. The bytes may still be with the sender, which [repairs some losses](../repair-from-the-sender.md). But a job may exit once `flush` has returned, so that narrows the case and does not end it. To acknowledge only what is in the store is a third copy, and stops sends while the store is down. The limit stands.
