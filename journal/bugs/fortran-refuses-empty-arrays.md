# Fortran refuses empty arrays

**Found by** a tester of C, Fortran and launches.

**How it shows.** Fortran refuses empty sections and expressions, such as `particles(1:0)%x`, so a rank with no particles loses its step. The message speaks of -1 rows. Empty allocated arrays work.

**Cause.** gfortran does not clamp the shape of an assumed-rank argument at 0.

**Not fixed.** `test_fortran_appends_an_empty_expression` is expected to fail.
