! Puts the steps up to 2, or a later one, of a field of four cells, and finishes the run if it started with step 0.
! Arguments: the pool file, the name, the step to start with, the cells in a block, any word, and the wait_timeout.
program careless_fortran_rank
  use tidepool
  implicit none
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim
  character(4096) :: arguments(6)
  real :: values(4) = 0, limit
  integer :: i, first_step, cells, step

  do i = 1, size(arguments)
    call get_command_argument(i, arguments(i))
  end do
  read (arguments(3), *) first_step
  read (arguments(4), *) cells
  read (arguments(6), *) limit
  call check(pool%connect(trim(arguments(1)), wait_timeout=limit))
  call check(pool%open(sim, trim(arguments(2)), fields=[ &
    tidepool_field("u", [4], TIDEPOOL_FLOAT32, blocks=1, abs_error=1d-3)]))
  do step = first_step, max(first_step, 2)
    call check(sim%put(step, "u", 0, [1], values(:cells)))
  end do
  if (first_step == 0) call check(sim%finish(2))
  call check(pool%close())
contains
  subroutine check(status)
    integer, intent(in) :: status
    if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
  end subroutine
end program
