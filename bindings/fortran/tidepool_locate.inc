! The body of a function that finds where the values of an array or section lie. The function declares `array`,
! gives `a` the same type by an implicit rule, and sets `dtype`.
! Inside `select rank`, gfortran 12 indexes an expression's value from 0. An assumed shape always starts at 1.
  found%dtype = dtype
  found%rank = rank(array)
  if (rank(array) > 4) return
  found%extent(:rank(array)) = shape(array, int64)
  if (size(array, kind=int64) == 0) return
  found%is_misplaced = points_to_component(array, storage_size(array)/8)
  select rank (array)
  rank (0)
    found%places(0) = c_loc(array)
  rank (1)
    call locate1(array)
  rank (2)
    call locate2(array)
  rank (3)
    call locate3(array)
  rank (4)
    call locate4(array)
  end select
contains
  subroutine locate1(a)
    intent(in) :: a
    target :: a(:)
    found%places(:1) = [c_loc(a(1)), c_loc(a(second(a, 1)))]
  end subroutine
  subroutine locate2(a)
    intent(in) :: a
    target :: a(:, :)
    found%places(:2) = [c_loc(a(1, 1)), c_loc(a(second(a, 1), 1)), c_loc(a(1, second(a, 2)))]
  end subroutine
  subroutine locate3(a)
    intent(in) :: a
    target :: a(:, :, :)
    found%places(:3) = [c_loc(a(1, 1, 1)), c_loc(a(second(a, 1), 1, 1)), c_loc(a(1, second(a, 2), 1)), &
                        c_loc(a(1, 1, second(a, 3)))]
  end subroutine
  subroutine locate4(a)
    intent(in) :: a
    target :: a(:, :, :, :)
    found%places = [c_loc(a(1, 1, 1, 1)), c_loc(a(second(a, 1), 1, 1, 1)), c_loc(a(1, second(a, 2), 1, 1)), &
                    c_loc(a(1, 1, second(a, 3), 1)), c_loc(a(1, 1, 1, second(a, 4)))]
  end subroutine
