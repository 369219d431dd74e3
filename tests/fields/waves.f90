! Writes "waves" to the pool that the first argument names.
program waves
  use, intrinsic :: iso_c_binding, only: c_bool
  use tidepool
  implicit none
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim
  type(tidepool_field) :: fields(5)
  character(4096) :: path
  integer :: f(2, 6, 5, 4, 3, 2), cells(4, 3), n

  fields(1) = tidepool_field("f", [6, 5, 4, 3, 2], TIDEPOOL_INT32, 2, components=2, axes="x y z energy species", &
                             origin=[5., 4., 3., 2., 1.], spacing=[1., 2., 3., 4., 5.])
  fields(2) = tidepool_field("psi", [4, 3], TIDEPOOL_COMPLEX128, 1, lossless=.true., codec=TIDEPOOL_CODEC_BEST)
  fields(3) = tidepool_field("wet", [4, 3], TIDEPOOL_BOOL, 2)
  fields(4) = tidepool_field("t", [4, 3], TIDEPOOL_FLOAT64, 1, lossless=.true., as_float32=.true.)
  fields(5) = tidepool_field("flux", [4, 3], TIDEPOOL_INT32, 2, nodal=[.true., .false.])
  call get_command_argument(1, path)
  call check(pool%connect(path))
  call check(pool%open(sim, "waves", fields, run="fortran", &
                       attributes=[tidepool_attribute("species", ["electron", "ion     "])]))

  f = reshape([(n, n=0, size(f) - 1)], shape(f))
  cells = reshape([(n, n=0, 11)], shape(cells))
  call check(sim%put(0, "f", 0, [1, 1, 1, 1, 1], f(:, :, :, :, :1, :)))
  call check(sim%put(0, "f", 1, [1, 1, 1, 2, 1], f(:, :, :, :, 2:, :)))
  call check(sim%put(0, "psi", 0, [1, 1], cmplx(cells, -2*cells, kind(1d0))))
  call check(sim%put(0, "wet", 0, [1, 1], mod(cells(:, :2), 3) == 0))
  call check(sim%put(0, "wet", 1, [1, 3], logical(mod(cells(:, 3:), 3) == 0, c_bool)))
  call check(sim%put(0, "t", 0, [1, 1], cells/10d0))
  call check(sim%put(0, "flux", 0, [1, 1], cells(:3, :)))
  call check(sim%put(0, "flux", 1, [3, 1], cells(3:, :)))
  call check(pool%close())

contains

  subroutine check(status)
    integer, intent(in) :: status
    if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
  end subroutine

end program
