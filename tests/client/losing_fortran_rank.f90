! Makes two puts that conflict, and ends with its pool and a file open. Arguments: the pool file and that file.
program losing_fortran_rank
  use tidepool
  implicit none
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim
  character(4096) :: path
  integer :: attempt, log

  call get_command_argument(1, path)
  if (pool%connect(trim(path)) /= TIDEPOOL_OK) error stop
  if (pool%open(sim, "losing fortran", fields=[ &
    tidepool_field("u", [1], TIDEPOOL_FLOAT32, blocks=1, abs_error=1d-3)]) /= TIDEPOOL_OK) error stop
  do attempt = 1, 2
    if (sim%put(0, "u", 0, [1], [real(attempt)]) /= TIDEPOOL_OK) error stop
  end do
  call get_command_argument(2, path)
  open (newunit=log, file=trim(path))
  write (log, "(a)") "buffered"
end program
