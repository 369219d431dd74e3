! As choosing_rank.cpp.
program choosing_fortran_rank
  use, intrinsic :: iso_fortran_env, only: output_unit
  use tidepool
  implicit none
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim
  character(4096) :: path, way
  integer :: status, step

  call get_command_argument(1, path)
  call get_command_argument(2, way)
  if (way == "fortran") then
    status = pool%connect(path)
  else
    status = pool%connect(path, encode=TIDEPOOL_ENCODE_HELPER, uplink=TIDEPOOL_UPLINK_PRIVATE)
  end if
  if (status == TIDEPOOL_OK) status = pool%open(sim, way, [tidepool_field("u", [1], TIDEPOOL_FLOAT32, 1, lossless=.true.)])
  if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
  print "(a)", "open"
  do step = 0, 1000
    flush (output_unit)
    read (*, *, iostat=status)
    if (status /= 0) exit
    status = sim%send(step, "u", 0, [1], [7.0])
    if (status == TIDEPOOL_OK) print "(a)", "0 "
    if (status /= TIDEPOOL_OK) print "(i0, 1x, a)", status, tidepool_last_error()
  end do
end program
