! Writes "flow" to the pool that the first argument names.
program flow
  use, intrinsic :: iso_fortran_env, only: int8, int16, int64
  use tidepool
  implicit none
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim
  type(tidepool_field) :: fields(4)
  character(4096) :: path
  real :: ghosted(3, 0:5, 0:4, 0:3), planar(4, 3, 2, 3), limits(3) = [200, 7, 0]
  integer :: id(4, 3, 2), n

  fields(1) = tidepool_field("v", [4, 3, 2], TIDEPOOL_FLOAT32, 1, lossless=.true., components=3, axes="i j k")
  fields(2) = tidepool_field("id", [4, 3, 2], TIDEPOOL_INT32, 1, fill_value=-1, axes="i j k")
  fields(3) = tidepool_field("mask", [4, 3], TIDEPOOL_INT8, 1, static=.true., axes="i j")
  fields(4) = tidepool_field("i", [4], TIDEPOOL_FLOAT64, 1, lossless=.true., static=.true.)
  call get_command_argument(1, path)
  call check(pool%connect(path))
  call refused(pool%open(sim, "bad", [tidepool_field("u", [4], TIDEPOOL_INT8, 1, axes="i j")]), "one name for each")
  call refused(pool%open(sim, "bad", fields, attributes=[tidepool_attribute("a", 1, field="w")]), "not declared")
  call refused(pool%open(sim, "bad", fields, attributes=[tidepool_attribute("a", .true.)]), "must be text")
  call refused(pool%open(sim, "bad", fields, &
                         attributes=[tidepool_attribute("a", repeat("x", 1050000*size(fields)))]), "limit")
  call check(pool%open(sim, "flow", fields, run="fortran", attributes=[ &
    tidepool_attribute("long_name", "velocity  ", field="v"), tidepool_attribute("title", "Flow at 20 °C"), &
    tidepool_attribute("limits", limits(3:1:-2), field="v"), tidepool_attribute("cells", 24_int64)]))

  id = reshape([(n, n=0, 23)], shape(id))
  ghosted = -1
  ghosted(:, 1:4, 1:3, 1:2) = reshape([(real(n), n=0, 71)], [3, 4, 3, 2])
  planar = reshape([(real(n), n=100, 171)], shape(planar), order=[4, 1, 2, 3])
  call check(sim%put(0, "i", 0, [1], [0d0, 1d0, 3d0, 7d0]))
  call check(sim%put(0, "mask", 0, [1, 1], int(mod(id(:, :, 1), 2), int8)))
  call check(sim%put(0, "id", 0, [1, 1, 1], id - 1))
  call check(sim%put(0, "v", 0, [1, 1, 1], ghosted(:, 1:4, 1:3, 1:2)))
  call check(sim%put(1, "v", 0, [1, 1, 1], planar, component_axis=4))
  do while (sim%send(1, "id", 0, [1, 1, 1], id) >= TIDEPOOL_BUSY)
  end do
  call refused(sim%put(1, "v", 0, [1, 1, 1], planar), "float32 x 4")
  call refused(sim%put(1, "v", 0, [1, 1, 1], planar, component_axis=5), "component_axis")
  call refused(sim%send(1, "id", 0, [1, 1, 1], int(id, int16)), "int16")
  call refused(sim%send(1, "id", 0, [1, 1, 1], int(id, int64)), "int64")
  call check(pool%close())

contains

  subroutine check(status)
    integer, intent(in) :: status
    if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
  end subroutine

  subroutine refused(status, cause)
    integer, intent(in) :: status
    character(*), intent(in) :: cause
    if (status /= TIDEPOOL_INVALID .or. index(tidepool_last_error(), cause) == 0) error stop "not refused: "//cause
  end subroutine

end program
