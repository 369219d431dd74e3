# Fortran published other numbers for `a%x`

**Found by** an independent test of the clients.

**Symptom.** A start, shape, origin, spacing or attribute given as a component of an array, such as `axes%dx`, was published as other numbers. Every call returned OK.

**Cause.** These arguments were `class(*)` arrays, so that they could have 32 or 64 bits. gfortran 12 passes such an argument the whole array of the derived type.

**Fix.** Each has a type and an assumed rank, with one procedure for each mix of kinds, and is read as `data` is.

| Argument tried | `a%x` | A pointer to `a%x` |
|---|---|---|
| `class(*) :: x(:)` | Wrong | Not tried |
| `real :: x(:)` | Right | Wrong, and nothing shows it |
| `real, contiguous :: x(:)` | Right | Right, but wrong if a function returns the pointer. A program that passed on an absent argument crashed |
| `real :: x(..)` | Right | Can be [refused](fortran-pointers-to-components.md). Chosen |

**Test.** `tests/client/test_fortran_arguments.py` gives each array in over twenty forms, and each scalar as a component, with and without optimising. Its seven cases without optimising were run on 598ee29, and fail there.

**Cost.** Programs must be rebuilt to get the fix. An origin of integers is now a compiler's error, not one from `open`. Only one kind of an argument can be optional in a generic procedure, so a 32-bit origin or
spacing cannot be passed on while it is absent.
