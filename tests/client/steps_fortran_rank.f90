! Writes the step that test_step_languages.py expects, after two attempts that are abandoned.
program steps_fortran_rank
  use tidepool
  implicit none
  type :: ion
    real(8) :: mass
    integer :: id
  end type
  type(ion) :: ions(2) = [ion(1d0, 5), ion(2d0, 6)]
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim
  type(tidepool_step) :: step
  type(tidepool_rows) :: rows
  character(4096) :: path
  real(8) :: values(6, 4)
  integer :: i

  values = reshape([(i, i=0, 23)], shape(values))
  call get_command_argument(1, path)
  call check(pool%connect(path))
  call check(pool%open(sim, "steps_fortran_rank", writer=0, writers=1))

  call check(sim%step(step, 3))
  call rows%add("cube", reshape(values, [2, 3, 4]))
  if (step%append("ions", rows) /= TIDEPOOL_INVALID) error stop "a column of three dimensions was taken"
  call check(sim%step(step, 4))
  if (step%put(tidepool_field("u", [6, 4]), [0, 0], values) /= TIDEPOOL_INVALID) error stop "a start of 0 was taken"
  if (step%submit() /= TIDEPOOL_OK) print "(a)", tidepool_last_error()

  call check(sim%step(step, 41, time=0.5d0, cycle=7))
  call check(step%set_attributes([tidepool_attribute("title", "test")]))
  call check(step%put(tidepool_field("u", [4, 2]), [1, 1], values(2:5, 2:3), &
                      attributes=[tidepool_attribute("long_name", "speed")]))
  call check(step%put(tidepool_field("u", [8, 4], abs_error=1d-3), [3, 2], values(:, 1:1), level=1))
  call check(step%put("dt", 0.25d0, units="s"))
  call check(step%put("done", .true.))
  call check(step%put("note", "text  "))
  call rows%add("id", ions%id)
  call rows%add("v", reshape(values, [3, 2]), abs_error=1d-3)
  call check(step%append("ions", rows))
  do while (step%end() >= TIDEPOOL_BUSY)
  end do
  call check(sim%step(step, 50))
  call check(step%submit())
  call check(sim%finish(50))
  call check(pool%close())
  call pool%free()

contains

  subroutine check(status)
    integer, intent(in) :: status
    if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
  end subroutine
end program
