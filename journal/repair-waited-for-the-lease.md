# With the store down, repair waited for the lease

**Found** by the project's own test of two losses in turn, which lost a block. The test was then changed to wait for the repair, and the window was stated as a limit.

**Cause.** A record was copied only once its partner's lease had expired, and only by its packer. A store that hung was noticed only after 5 s, by the writer and again by the rebuilder.

**Fix.** A record whose partner's link closes is written at once, and copied if the store has not taken it in half a second. A partner counts only if it keeps its lease, and has answered in the same incarnation on a link that is still open (`Presence`).
A second task rebuilds from other helpers while the first waits for the store. Records whose holders share a failure domain are treated in the same way as soon as the pool has another.

**Test.** `test_what_is_rebuilt_while_the_store_is_down_survives_the_next_loss` again waits only for the first lease, and keeps its later case of a hung store. In `tests/publish/repair_test.cpp`, on the simulated clock, a record has its
copy within 1 s of the process's end, and a rebuilt one within 2 s.

**Cost.** A store that takes over half a second for a pack makes the pool copy the records of a lost helper as well as write them.

**What is left.** Two losses before the repair has ended destroy a block, and no repair can change that. Two copies, or one parity, hold enough for one loss; when both disks go in the same instant, the bytes are nowhere. With k copies the same is true of k losses,
and the brief asks for one. Nor can the window be zero: the survivor must first learn of the loss and send the bytes. A machine that loses power closes no link and looks like a slow one, so that takes its lease of 5 s. A shorter wait would only
move the limit, and take busy helpers for lost. `test_both_holders_are_lost_at_once_after_the_acknowledgement` is expected to fail.
