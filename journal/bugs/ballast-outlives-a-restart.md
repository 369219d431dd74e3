# Ballast outlives a restart

**Found by** the tester of the data path.

**How it shows.** Helpers write ballast for a rank that lags, and are restarted. After the run has finished, 95 MiB of it stay beside 144
MiB of results.

**Cause.** By reading: only a process that has asked for ballast watches for the time to drop it (`helper/hold/store_room.cpp`).

**Fix.** The oldest helper watches too, from whenever the pool's helpers change until it has dropped the ballast once.

**Test.** `test_ballast_goes_although_the_helpers_have_restarted` in `tests/faults/test_next_step.py`.

**Cost.** An idle pool that starts or is resized drops the ballast of another pool on its store, which then writes it again.
