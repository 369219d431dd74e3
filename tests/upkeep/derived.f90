! Declares derived fields, and a condition that drops the step. Usage: derived_in_fortran POOL_FILE
program derived
  use tidepool
  implicit none
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim
  type(tidepool_step) :: step
  character(4096) :: file
  real :: cells(3, 2) = reshape([1, 2, 4, 7, 11, 16], [3, 2])
  call get_command_argument(1, file)
  call check(pool%connect(trim(file)))
  call check(pool%open(sim, "fortran", 0, 1, derive=[tidepool_derived("slope", "ddx(u)", abs_error=1e-3), &
    tidepool_derived("square", "u**2", store=.false.)], keep_if="max(square) > 300   "))
  call check(sim%step(step, 0))
  call check(step%put(tidepool_field("u", [3, 2], lossless=.true.), [1, 1], cells))
  call check(step%submit())
  call check(sim%finish(0))
  call check(pool%close())
contains
  subroutine check(status)
    integer, intent(in) :: status
    if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
  end subroutine
end program
