# Fortran refuses parts of components

**Found by** a tester of values and analysis.

**How it shows.** Fortran refuses `state%psi%re` and `transpose(cells%y)`. Pass `real(state%psi)` or `1*transpose(cells%y)`. The step is abandoned.

**Cause.** gfortran gives them a span that `points_to_component` takes for that of a pointer to a component.

**Not fixed.** `test_fortran_puts_the_real_part_of_a_component` is expected to fail.
