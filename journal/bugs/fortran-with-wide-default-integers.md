# The Fortran sources do not compile with `-fdefault-integer-8`

**Found by** a tester.

**How it shows.** gfortran rejects the installed sources with that flag, which a solver's build may give to every file.

**Cause.** Seven statements gave default integers where C's are declared.

**Fix.** They are converted.

**Test.** `test_the_fortran_sources_compile_with_default_integers_of_eight_bytes`.
