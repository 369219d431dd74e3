# A fault of the oldest helper stops windows and expiry

**Found by** the tester of the record and that of windows and deletion.

**How it shows.** While the oldest helper's mount of the store fails, no new rule of expiry is carried out. While it is cut off from the
other helpers but not from etcd, no window is published and nothing expires.

**Cause.** Only the oldest helper with a lease reads the notes and hands out upkeep (`helper/upkeep/dean.cpp`). It does not step
aside, and nobody stands in for it.

**Fix.** The dean has deputies (`helper/upkeep/office.cpp`). Each failed visit goes to the next helper, and in the end to the dean itself. See
[turns](../turns.md).

**Test.** `test_steps_expire_while_the_oldest_helper_lacks_the_store` and the two after it in `tests/faults/test_unable_helpers.py`.

**Cost.** Each deputy asks one question a second, and hears of each step of a run that has windows or expiry.
