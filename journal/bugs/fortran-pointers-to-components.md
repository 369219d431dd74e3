# Fortran published a mix of components for a pointer to one

**Found by** an independent test of the clients.

**Symptom.** After `p => cells%pressure` in another routine, `put` of `p` returned OK, and the field held every component of `cells` in turn.

**Cause.** gfortran 12 passes such a pointer with the distance between cells in its descriptor's `span`, and code that takes an assumed shape ignores that.

**Fix.** Such a pointer is refused, as any argument, with the advice to pass `cells%pressure` or `(p)`. The module reads `span` from the descriptor, under gfortran only.

The first plan was to read the array rightly through `span`. But for a section, `p(2:3, 2:3)`, the caller works out the first cell's address without it, and the descriptor then looks like that of a whole pointer.
A `contiguous` argument gets sections right, but copies every block inside ghost layers, and still misreads a pointer that a function returns.

A routine of the program's own that takes the pointer as an assumed shape sees the wrong values itself, and the module gets what it sees.

**Test.** `tests/client/test_fortran_arguments.py::test_data_is_read_rightly_or_refused`, which fails on 598ee29. About 60 more kinds of array, such as intrinsics' results and OpenMP's private copies, were run by hand under
Valgrind, and none was refused or had an unset `span`.

**Cost.** Nothing is copied. The check depends on the layout of gfortran's descriptor, and is left out on other compilers. It reads the descriptor through a C struct, so it does not depend on the size of a word. No 32-bit build was run.

In the routine that has aimed the pointer, gfortran passes a right copy. A test that expected a refusal there was wrong. `test_a_column_that_points_to_a_component_is_read_rightly_or_refused` has both cases.
