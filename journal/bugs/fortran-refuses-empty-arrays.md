# Fortran refused empty arrays

**Found** by a tester of C, Fortran and launches. A rank with no particles lost its step, for "-1 rows".

**Cause.** gfortran does not clamp the shape of an assumed-rank argument at 0.

**Fix.** The module does.

**Test.** `test_fortran_appends_an_empty_expression` and `test_fortran_puts_an_empty_section`.

**Cost.** None.
