! gfortran 12 gives wrong values for the parts of a complex array that is a component, before any library sees them.
! This program uses no library. It stops with an error if its compiler has that fault.
program compiler_check
  implicit none
  type wave
    complex(kind(0d0)) :: z(4) = (1, 5)
  end type
  type(wave) :: state

  associate (real_parts => state%z%re, imaginary_parts => state%z%im)
    call require(real_parts, 1)
    call require(imaginary_parts, 5)
  end associate
  call require(reshape(state%z%im, [4]), 5)

contains

  subroutine require(values, expected)
    real(kind(0d0)), intent(in) :: values(:)
    integer, intent(in) :: expected
    if (any(nint(values) /= expected)) error stop "the compiler has mixed real and imaginary parts"
  end subroutine
end program
