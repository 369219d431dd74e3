# Fortran series misreads its start

**Found by** a tester of C, Fortran and launches.

**How it shows.** Fortran's `series` reads another cell if its start is a component, such as `axes%at`. The status is OK. A plain array works.

**Cause.** `start` is `class(*)`, to which gfortran 12 passes the whole array of the derived type.

**Not fixed.** `test_a_fortran_series_may_start_at_a_component` is expected to fail.
