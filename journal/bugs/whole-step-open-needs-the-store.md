# Opening a live run of whole steps needs the store

**Found by** the tester of the ledger and that of the writers.

**How it shows.** After a resize or a rolling restart, the store goes down. A writer that connects for each output then gets Unavailable
from `open`. A run of declared blocks opens and saves.

**Cause.** By reading: `open` needs the number of the seat's last step (`helper/core/seat_desk.cpp`). For a published step, only the former
members' memory and the store have it.

**Fix.** Members keep one digest of the last published step, which has its number. Handovers carry it, and a driver that takes the ledger from the store reads it there.

**Test.** `test_a_live_run_of_whole_steps_opens_without_the_store` in `tests/faults/test_recovery.py`.

**Cost.** One more read of a manifest when such a run is resumed.
