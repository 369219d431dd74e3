# The netCDF export crashed for want of room

**Found by** a tester of the exports.

**How it shows.** With ENOSPC injected from each write on, the export died of SIGSEGV at 3 of 43 writes, and left its unfinished file.

**Cause.** We went on writing coordinates after a failure, which netCDF 4.9.0 does not bear. It also crashes by itself if `H5Fclose` fails, as it lists the objects of the file that is gone.

**Fix.** Nothing is written after a failure, and we hold a reference to the HDF5 file so that the last close is ours. Building the header in a `memfd` failed: the library would not create a file there.

**Test.** `test_any_write_may_fail_for_want_of_room`.
