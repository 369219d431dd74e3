# An assembler that is partly cut off stops publishing

**Found by** the tester of the record.

**How it shows.** Writers end a step every 0.1 s, and send a recent one again after each. Their ledger's first member is cut off from two of
five helpers. A step that only those two hold waits 30 s or more. With no resends none waits 2 s.

**Cause.** By reading: a resend finishes its seat's registers anew (`helper/core/seat_desk.cpp`). Each such vote counts as news of the step
(`helper/publish/publisher.cpp`), which puts off the other members' turn again.

**Not fixed.** No fix has been tried.

**Test.** None: it depends on where steps are placed, and showed in three of four drills.
