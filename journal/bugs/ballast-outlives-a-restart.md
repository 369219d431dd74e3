# Ballast outlives a restart

**Found by** the tester of the data path.

**How it shows.** Helpers write ballast for a rank that lags, and are restarted. After the run has finished, 95 MiB of it stay beside 144
MiB of results.

**Cause.** By reading: only a process that has asked for ballast watches for the time to drop it (`helper/hold/store_room.cpp`).

**Not fixed.** No fix has been tried.

**Test.** `test_ballast_goes_although_the_helpers_have_restarted` in `tests/open_bugs/test_room.py` is expected to fail.
