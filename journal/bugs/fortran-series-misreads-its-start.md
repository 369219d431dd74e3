# Fortran's `series` misread its start

**Found** by a tester of C, Fortran and launches. With a start such as `axes%at` it read another cell.

**Cause.** `start` was `class(*)`, to which gfortran 12 passes the whole array of the derived type.

**Fix.** The start, stride and steps of `series`, and the steps of `statistics`, are taken as all other arrays are.

**Test.** `tests/client/test_fortran_calls.py`.

**Cost.** None.
