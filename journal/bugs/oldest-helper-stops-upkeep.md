# A fault of the oldest helper stops windows and expiry

**Found by** the tester of the record and that of windows and deletion.

**How it shows.** While the oldest helper's mount of the store fails, no new rule of expiry is carried out. While it is cut off from the
other helpers but not from etcd, no window is published and nothing expires.

**Cause.** By reading: only the oldest helper with a lease reads the notes and hands out upkeep (`helper/upkeep/dean.cpp`). It does not step
aside, and nobody stands in for it.

**Not fixed.** No fix has been tried.

**Test.** `test_steps_expire_while_the_oldest_helper_lacks_the_store` in `tests/open_bugs/test_one_fault.py` is expected to fail.
