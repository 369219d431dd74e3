# Opening a live run of whole steps needs the store

**Found by** the tester of the ledger and that of the writers.

**How it shows.** After a resize or a rolling restart, the store goes down. A writer that connects for each output then gets Unavailable
from `open`. A run of declared blocks opens and saves.

**Cause.** By reading: `open` needs the number of the seat's last step (`helper/core/seat_desk.cpp`). For a published step, only the former
members' memory and the store have it.

**Not fixed.** No fix has been tried.

**Test.** `test_a_live_run_of_whole_steps_opens_without_the_store_after_its_ledger_has_moved` in `tests/open_bugs/test_one_fault.py` is
expected to fail.
