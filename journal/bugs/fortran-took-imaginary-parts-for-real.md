# Fortran published the real parts for `transpose(z%im)`

**Found by** the tester of readers and exports. [An earlier fix](fortran-refuses-parts-of-components.md) caused it: release 0.3.0 refused the call.

**Cause.** gfortran 12 passes the whole complex array for `state%z%re`, and the fix took every such argument for the real part, since `%im` crashes the compiler. Within `transpose` it does not.

**Fix.** Such an argument with two dimensions is refused again. Its strides cannot tell which part is meant, since two transposes give those of the array itself.

**Cost.** `state%z%re` of a matrix must be written `real(state%z)`. The test that read a series into one now has three dimensions.

**Test.** `test_imaginary_parts_are_never_taken_for_the_real_ones`.
`test_fortran_puts_the_real_part_of_a_matrix_in_a_component` is expected to fail.

**Still open.** The tester of this fix saw interleaved parts saved after `associate (q => state%z%im)`, its form with `%re`, and `reshape(state%z%im, ...)`. gfortran gets the `associate` with `%re` wrong without Tidepool too.
So it does with `%im`: in a program with no library, `print *, q` and `print *, reshape(state%z%im, [4])` give 1, 5, 1, 5 for four cells of (1, 5). The module gets those reals as an ordinary array, so it cannot mend or refuse them.
`test_fortran_puts_imaginary_parts_that_have_an_associate_name` is expected to fail.

**Why no fix exists.** `bindings/fortran/compiler_check.f90` uses no library, and gets the wrong values under gfortran 12.2 and the right ones under 14.4 and 16.2.
The array that reaches the module has a plain array's element size, type, span and stride, and a correct program may pass the same bytes in the same way. So no check at run time can tell the two apart.
Refusing to build with that compiler would take Fortran from every user of Debian 12, for a form whose other uses in their own code are wrong too. The build runs that program, and warns if it fails.

**Tried against that proof.** A tester put 57 forms of a part or component through the real module. gfortran 14.4 stored all rightly. 12.2 stored nine wrongly, and each time the program's own `print` gave the same wrong values.
They go beyond `associate` and `reshape`: `cshift`, `pack` and `spread` of `state%z%im`, and either part as the assumed-shape argument of the program's own routine. `pack` gives the real parts in a new array, so nothing is left to detect.
No option mended the check: `-O0` to `-O3`, `-frepack-arrays`, `-f[no-]inline-arg-packing`, `-fno-frontend-optimize`, `-fstack-arrays`, `-fcheck=all` and `-std=f2018`. Both this and the refusal of a matrix are limits.
