! Checks of the Fortran interface against the pool that the first argument names. It ends without a close.
program fortran_rank
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  use tidepool
  implicit none
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim
  type(tidepool_field) :: fields(3)
  character(4096) :: path
  real(real32) :: u(4, 3, 2), ghosted(0:5, 0:4, 0:3), interleaved(2, 4, 3, 2), reversed(4, 3, 2)
  real(real32), allocatable :: shifted(:, :, :)
  real(real64) :: surface(4, 3)
  integer :: i
  integer(int64) :: sizes(3)

  u = reshape([(real(i), i=0, 23)], shape(u))
  ghosted = -1
  ghosted(1:4, 1:3, 1:2) = u
  interleaved(1, :, :, :) = -1
  interleaved(2, :, :, :) = u
  reversed = u(4:1:-1, :, 2:1:-1)
  allocate (shifted(-2:1, 0:2, 7:8), source=u)
  surface = u(:, :, 2)

  fields(1) = tidepool_field("u", [4, 3, 2], TIDEPOOL_FLOAT32, 2, lossless=.true., units="m s-1", &
                             origin=[1d0, 2d0, 3d0], spacing=[0.5d0, 0.25d0, 2d0])
  fields(2) = tidepool_field("surface", shape(surface), TIDEPOOL_FLOAT64, 1, abs_error=1e-3, fill_value=12d0)
  fields(3) = tidepool_field("line", [2_int64**33], TIDEPOOL_FLOAT32, 1, lossless=.true., holes=.true.)
  call get_command_argument(1, path)
  call expect(pool%connect("/nonexistent"), TIDEPOOL_NOT_FOUND, "nonexistent")
  call expect(pool%connect(path))
  call expect(pool%open(sim, "fortran", [tidepool_field("u", [4], TIDEPOOL_FLOAT32, 1)]), TIDEPOOL_INVALID, "exactly one")
  call expect(pool%open(sim, "fortran", [tidepool_field("u", [4], TIDEPOOL_FLOAT32, 1, 0.1, origin=[0.0, 0.0])]), &
              TIDEPOOL_INVALID, "origin")
  sizes = [2, 3, 4]
  call expect(pool%open(sim, "options", run="fortran", first_step=-9, step_stride=10, fields=[ &
    tidepool_field("u", sizes(3:1:-1), TIDEPOOL_FLOAT64, 5, rel_error=0.25, codec=TIDEPOOL_CODEC_SMALL, every=6, &
                   fill_value=-7.0, holes=.true., units="m/s", origin=u(2:4, 1, 1), spacing=u(1:3, 2, 1)*1d0, &
                   features_above=8d0, pictures=.true., plugins=" one  two")]))
  call expect(pool%open(sim, "fortran", fields, run="first", first_step=10_int64, step_stride=5))
  if (sim%run() /= "first") error stop "the run has another name"

  call expect(sim%put(10, "u", 0, [1, 1, 1], u, cycle=7, time=0.5d0))
  call expect(sim%put(10_int64, "u", 0, [1, 1, 1], ghosted(1:4, 1:3, 1:2)))
  call expect(sim%put(10, "u", 0, [1, 1, 1], interleaved(2, :, :, :)))
  call expect(sim%put(10, "u", 0, [1, 1, 1], reversed(4:1:-1, :, 2:1:-1)))
  call expect(sim%put(10, "u", 0, [1, 1, 1], u*1))
  call expect(sim%put(10, "u", 0, [1, 1, 1], shifted))
  call expect(sim%put(10, "u", 1, [1, 1, 1], u(:, :, 1:0)))
  call expect(sim%flush())
  do while (sim%send(10, "surface", 0, [1, 1], transpose(transpose(surface) + 0)) >= TIDEPOOL_BUSY)
  end do

  call expect(sim%send(15, "u", 0, [0, 0, 0], u), TIDEPOOL_INVALID, "count from 1")
  call expect(sim%send(15, "u", 0, [2, 1, 1], u), TIDEPOOL_INVALID, "outside the domain")
  call expect(sim%send(15, "u", 0, [1, 1], u), TIDEPOOL_INVALID, "start")
  call expect(sim%send(15, "u", 0, [1, 1, 1, 1], interleaved), TIDEPOOL_INVALID, "dimensions")
  call expect(sim%send(15, "u", 0, [1, 1, 1], real(u, real64)), TIDEPOOL_INVALID, "float64")
  call expect(sim%send(15.0, "u", 0, [1, 1, 1], u), TIDEPOOL_INVALID, "integer")
  call expect(sim%put(10, "u", 0, [1, 1, 1], reversed))
  call expect(sim%flush(timeout=60.0), TIDEPOOL_CONFLICT, "step 10")

  call expect(sim%put(10, "line", 0, [2_int64**33 - 2], u(2, :, 1)))

contains

  subroutine expect(status, expected, cause)
    integer, intent(in) :: status
    integer, intent(in), optional :: expected
    character(*), intent(in), optional :: cause
    if (.not. present(expected)) then
      if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
    else if (status /= expected .or. index(tidepool_last_error(), cause) == 0) then
      error stop "expected '"//cause//"', not: "//tidepool_last_error()
    end if
  end subroutine

end program
