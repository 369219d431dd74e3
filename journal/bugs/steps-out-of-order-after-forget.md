# Whole steps are published out of order after `forget`

**Found by** the tester of the ledger.

**How it shows.** A ledger's members are lost with the votes for steps 20 and 30, and are forgotten. The writer ends 40, and its next
program 50 and 60. The run is published as 10, 50, 60, 40, `status` is healthy, and readers are told that listed steps are not published.

**Cause.** By reading: only the writer's connection checks that numbers rise. The ledger takes an ending behind a gap,
`helper/core/seat_desk.cpp` gives the next program the first empty place, and the assembler does not compare a step's number with the last
one's.

**Fix.** Once a quorum of a run's members has been forgotten, the helper that commits an ending first reads the seat's previous one. If that is missing, or has no lower number, the writer gets `Conflict`. A check in the assembler would have come after the acknowledgement.

**Test.** `test_whole_steps_stay_in_order_after_forget_has_left_a_gap` in `tests/faults/test_recovery.py`.

**Cost.** One more round to the members for each ending of such a run.
