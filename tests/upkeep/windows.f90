! Declares every option over time. Usage: windows_in_fortran POOL_FILE
program windows
  use tidepool
  implicit none
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim
  character(4096) :: file
  integer :: cells(3, 2), step
  call get_command_argument(1, file)
  call check(pool%connect(trim(file)))
  call check(pool%open(sim, "fortran", [tidepool_field("u", [3, 2], TIDEPOOL_INT32, periodic=[.true., .false.], &
    mean_over=2, variance_over=3, min_over=4, max_over=5, drop_snapshots=.true.)], run="0", expire_after=3600, keep_last=7))
  do step = 0, 1
    cells = step
    call check(sim%put(step, "u", 0, [1, 1], cells))
  end do
  call check(sim%finish(1))
  call check(pool%close())
contains
  subroutine check(status)
    integer, intent(in) :: status
    if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
  end subroutine
end program
