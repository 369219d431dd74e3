# Fortran threads cut texts

**Found** by a tester of C, Fortran and launches. Threads that read texts at once got them cut short, or with other memory behind them.

**Cause.** gfortran keeps the length of a function's deferred-length result in a static variable of the caller.

**Fix.** No function returns one, so the program's own calls of `tidepool_last_error` are safe too.

**Test.** `test_fortran_threads_share_no_length_of_a_text`.

**Cost.** None.
