! Prints the time and median of the dropped step 41, and the series of `u`. It fails if that step gives values.
! Usage: summaries_in_fortran STORE NAME
program summaries
  use iso_fortran_env, only: real64
  use tidepool
  use tidepool_results
  implicit none
  type(tidepool_store) :: store
  type(tidepool_results_run) :: run
  type(tidepool_results_step) :: summary
  character(4096) :: location, name
  character(:), allocatable :: series
  real(real64) :: time, median
  real :: cells(10, 9, 8)
  call get_command_argument(1, location)
  call get_command_argument(2, name)
  call check(store%open(trim(location)))
  call check(store%run(run, trim(name)))
  call check(run%summary(summary, 41))
  call check(summary%time(time))
  call check(summary%quantile("u", 0.5_real64, median))
  call check(run%summaries_json("u", series))
  print "(2es26.17, 1x, a)", time, median, series
  if (summary%read("u", cells) /= TIDEPOOL_NOT_FOUND) error stop "a summary gave values"
  call summary%close()
  call run%close()
  call store%close()
  deallocate (series)
contains
  subroutine check(status)
    integer, intent(in) :: status
    if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
  end subroutine
end program
