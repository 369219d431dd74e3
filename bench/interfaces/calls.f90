! See calls.c. The array must be in C order, which Fortran sees as its own with the axes reversed.
module calls
  use, intrinsic :: iso_c_binding
  use tidepool
  use tidepool_c, only: from_c
  implicit none
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim

  interface
    real(c_double) function bench_now() bind(c)
      import
    end function
  end interface

contains

  integer(c_int) function fortran_open(path, run, extent) bind(c) result(status)
    type(c_ptr), value :: path, run
    integer(c_int64_t), intent(in) :: extent(3)
    type(tidepool_field) :: field
    field = tidepool_field("u", [extent(3), extent(2), extent(1)], TIDEPOOL_FLOAT32, 1, abs_error=1d-3)
    status = pool%connect(from_c(path))
    if (status == TIDEPOOL_OK) status = pool%open(sim, "interfaces", [field], run=from_c(run))
  end function

  real(c_double) function fortran_call(put, step, data, extent, strides) bind(c)
    integer(c_int), value :: put, step
    integer(c_int64_t), intent(in) :: extent(3), strides(3)
    real(c_float), intent(in) :: data(strides(2), strides(1)/strides(2), *)
    real(c_double) :: began
    integer :: status
    began = bench_now()
    if (put /= 0) then
      status = sim%put(step, "u", 0, [1, 1, 1], data(:extent(3), :extent(2), :extent(1)))
    else
      status = sim%send(step, "u", 0, [1, 1, 1], data(:extent(3), :extent(2), :extent(1)))
    end if
    fortran_call = merge(bench_now() - began, -1d0, status == TIDEPOOL_OK)
  end function

  integer(c_int) function fortran_flush() bind(c)
    fortran_flush = sim%flush()
  end function

  subroutine fortran_close() bind(c)
    call pool%free()
  end subroutine

end module
