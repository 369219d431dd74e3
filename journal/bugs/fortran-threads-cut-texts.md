# Fortran threads cut texts

**Found by** a tester of C, Fortran and launches.

**How it shows.** Fortran threads that read texts at the same time can get them cut short, or with other memory behind them. The status is OK. It is a race, so the test looks for its cause among the library's symbols.

**Cause.** gfortran keeps the length of a function's allocatable text in a static variable of the caller.

**Not fixed.** `test_fortran_threads_share_no_length_of_a_text` is expected to fail.
