# A helper with stripes on a failed disk never drains

**Found by** the tester of the data path.

**How it shows.** A helper that holds more than its cache gets EIO from its disk. The others rebuild its blocks, and every step is
published. On SIGTERM it drains without end.

**Cause.** By reading: a record that cannot be read goes only on a notice that it is stored, or if its step is found published. The helper
that rebuilt it sends no notice (`helper/hold/take_over.cpp`), and `helper/hold/write_back.cpp` does not look for the manifest of a pack
that is awaited.

**Not fixed.** No fix has been tried.

**Test.** `test_a_helper_with_stripes_on_a_failed_disk_drains` in `tests/open_bugs/test_one_fault.py` is expected to fail.
