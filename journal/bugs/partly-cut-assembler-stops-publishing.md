# An assembler that is partly cut off stops publishing

**Found by** the tester of the record.

**How it shows.** Writers end a step every 0.1 s, and send a recent one again after each. Their ledger's first member is cut off from two of
five helpers. A step that only those two hold waits 30 s or more. With no resends none waits 2 s.

**Cause.** A resend finishes its seat's registers anew (`helper/core/seat_desk.cpp`). Each such vote counts as news of the step
(`helper/publish/publisher.cpp`), which puts off the other members' turn again.

**Fix.** Only a block that the step did not have puts a backup's turn off. A member that has failed at a step no longer tells the others that
it is at it. See [turns](../turns.md).

**Test.** `test_resends_do_not_keep_an_assembler_that_fails_in_office` in `tests/faults/test_unable_helpers.py`.

**Cost.** After an outage of the store, several members may assemble the oldest step at once.
