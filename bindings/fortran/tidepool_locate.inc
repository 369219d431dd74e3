! The body of a subroutine that finds the addresses of an array's first cell and of its neighbour along each
! axis, for reals of kind `wp`.
! Inside `select rank`, gfortran 12 indexes an expression's value from 0. An assumed shape always starts at 1.
  real(wp), intent(in), target :: data(..)
  type(c_ptr), intent(out) :: cells(0:3)
  cells = c_null_ptr
  if (size(data, kind=int64) == 0) return
  select rank (data)
  rank (1)
    call locate1(data)
  rank (2)
    call locate2(data)
  rank (3)
    call locate3(data)
  end select
contains
  subroutine locate1(a)
    real(wp), intent(in), target :: a(:)
    cells(:1) = [c_loc(a(1)), c_loc(a(second(a, 1)))]
  end subroutine
  subroutine locate2(a)
    real(wp), intent(in), target :: a(:, :)
    cells(:2) = [c_loc(a(1, 1)), c_loc(a(second(a, 1), 1)), c_loc(a(1, second(a, 2)))]
  end subroutine
  subroutine locate3(a)
    real(wp), intent(in), target :: a(:, :, :)
    cells = [c_loc(a(1, 1, 1)), c_loc(a(second(a, 1), 1, 1)), c_loc(a(1, second(a, 2), 1)), &
             c_loc(a(1, 1, second(a, 3)))]
  end subroutine
