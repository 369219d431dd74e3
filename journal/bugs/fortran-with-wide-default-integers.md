# The Fortran sources do not compile with `-fdefault-integer-8`

**Found by** a tester.

**How it shows.** gfortran rejects the installed sources with that flag, which a solver's build may give to every file.

**Cause.** Not traced. They seem to use default integers where a fixed kind is declared.

**Not fixed.** No fix has been tried.

**Test.** `test_the_fortran_sources_compile_with_default_integers_of_eight_bytes` in `tests/open_bugs/test_setting_up.py` is expected to
fail.
