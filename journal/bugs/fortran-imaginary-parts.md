# `z%im` crashes gfortran 12

**Found by** an independent test of the clients. **Not fixed.**

`put(..., z%im)` ends in an internal compiler error. So does any call that passes an array's `%im` to a typed argument of assumed rank, whatever its attributes. No wrong value is published, and `aimag(z)` works.

| Other argument | Why not |
|---|---|
| `type(*) :: x(..)` | Crashes too |
| `contiguous :: x(..)` | Crashes too |
| `pointer, intent(in)` | Does not match `z%im`, or any array that is not a target |
| `x(*)` | Right, but has no shape, and copies every section |
| `x(..)` in a `bind(c)` procedure | Right, but such a procedure cannot be bound to a type, as `sim%put` is. It also reads a section of a pointer to a component wrongly |
| `class(*)` | Compiles, but an array of it is given the real parts |
| One of assumed shape for each rank | Compiles, but hides [pointers to components](fortran-pointers-to-components.md), which would again be published wrongly |

Origins, spacings and attributes now have an assumed rank too, so there `z%im` stops the compiler where it used to give other numbers.

**Test.** `tests/client/test_fortran_arguments.py::test_the_imaginary_part_of_an_array_compiles_as_data`, which is expected to fail.

**A limit.** A tester found the crash for every `%im` of an array that is passed directly, and none under gfortran 14.4, with the same module. `(z%im)` in brackets works too. A crash of the compiler stores nothing.
