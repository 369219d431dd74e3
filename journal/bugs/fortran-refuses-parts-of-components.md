# Fortran refused parts of components

**Found** by a tester of values and analysis. `state%psi%re` and `transpose(cells%y)` were taken for pointers to components.

**Cause.** gfortran 12 passes the descriptor of the whole complex array, or of the whole cells.

**Fix.** The first is taken, under gfortran 12 only, which cannot compile the same with `%im`. [With two dimensions](fortran-took-imaginary-parts-for-real.md) it can, so those are refused. The second has no fix: `transpose(cells%y)` comes with the address of the cell and not of `y`, so it cannot be told from `transpose(cells%x)`. The refusal names it.

Of six forms of dummy argument that were tried, only the two with `contiguous` get the values of `transpose(cells%y)`. They make the compiler copy every section, such as each array without its ghost cells, so they were not taken.

**Test.** `test_fortran_puts_the_real_part_of_a_component`. `test_fortran_puts_a_transposed_component` is expected to fail.

**Cost.** None.

**A limit.** A second reader found no other way to learn which component is meant, short of the copies above. The call is refused, so no wrong value is stored.
