! The writing half of <tidepool/tidepool.h>, and <tidepool/steps.h>. Programs use the module `tidepool` instead.
module tidepool_c
  use, intrinsic :: iso_c_binding
  implicit none

  integer, parameter :: text_length = 511  ! Above the library's limits, so that it refuses what is cut here.

  integer, parameter :: TIDEPOOL_FLOAT32 = 0, TIDEPOOL_FLOAT64 = 1, TIDEPOOL_INT8 = 2, TIDEPOOL_INT16 = 4, &
    TIDEPOOL_INT32 = 6, TIDEPOOL_INT64 = 8, TIDEPOOL_BOOL = 10, TIDEPOOL_COMPLEX64 = 11, TIDEPOOL_COMPLEX128 = 12
  integer, parameter :: most_axes = 5

  type, bind(c) :: c_options
    integer(c_size_t) :: struct_size = 0
    integer(c_int64_t) :: encode = 0, buffer_bytes = 0
    real(c_double) :: open_timeout = 0, exit_timeout = 0
    integer(c_int64_t) :: uplink = 0
    real(c_double) :: wait_timeout = 0
  end type

  type, bind(c) :: c_attribute
    type(c_ptr) :: name = c_null_ptr, text = c_null_ptr, integers = c_null_ptr, reals = c_null_ptr
    integer(c_size_t) :: count = 0
  end type

  type, bind(c) :: c_field
    integer(c_size_t) :: struct_size = 0
    type(c_ptr) :: name = c_null_ptr
    integer(c_int32_t) :: dtype = 0, dimensions = 0
    integer(c_int64_t) :: shape(3) = 0, blocks = 0
    real(c_double) :: abs_error = 0, rel_error = 0, pointwise_error = 0
    integer(c_int32_t) :: lossless = 0, codec = 0
    integer(c_int64_t) :: every = 0
    type(c_ptr) :: fill_value = c_null_ptr
    integer(c_int32_t) :: holes = 0, pictures = 0
    type(c_ptr) :: units = c_null_ptr
    real(c_double) :: origin(3) = 0, spacing(3) = 0
    type(c_ptr) :: features_above = c_null_ptr, plugins = c_null_ptr
    integer(c_int32_t) :: components = 0, is_static = 0
    type(c_ptr) :: axes(3) = c_null_ptr, attributes = c_null_ptr
    integer(c_size_t) :: attribute_count = 0
    integer(c_int64_t) :: more_shape(2) = 0
    real(c_double) :: more_origin(2) = 0, more_spacing(2) = 0
    type(c_ptr) :: more_axes(2) = c_null_ptr
    integer(c_int32_t) :: as_float32 = 0, nodal = 0, periodic = 0, drop_snapshots = 0
    integer(c_int64_t) :: mean_over = 0, variance_over = 0, min_over = 0, max_over = 0
    type(c_ptr) :: expression = c_null_ptr
    integer(c_int64_t) :: analyses_only = 0
  end type

  type, bind(c) :: c_declaration
    integer(c_size_t) :: struct_size = 0
    type(c_ptr) :: name = c_null_ptr, run = c_null_ptr
    integer(c_int64_t) :: first_step = 0, step_stride = 0
    type(c_ptr) :: fields = c_null_ptr
    integer(c_size_t) :: field_count = 0
    type(c_ptr) :: attributes = c_null_ptr
    integer(c_size_t) :: attribute_count = 0
    integer(c_int64_t) :: writer = 0, writers = 0
    real(c_double) :: expire_after = 0
    integer(c_int64_t) :: keep_last = 0
    type(c_ptr) :: keep_if = c_null_ptr
  end type

  type, bind(c) :: c_step
    type(c_ptr) :: sim = c_null_ptr
    integer(c_int64_t) :: attempt = 0
  end type

  type, bind(c) :: c_array
    integer(c_size_t) :: struct_size = 0
    type(c_ptr) :: field = c_null_ptr
    integer(c_int64_t) :: level = 0, start(most_axes) = 0, shape(most_axes) = 0
    type(c_ptr) :: values = c_null_ptr
    integer(c_int64_t) :: strides(most_axes) = 0, component_stride = 0
    type(c_ptr) :: text = c_null_ptr
  end type

  type, bind(c) :: c_block
    integer(c_size_t) :: struct_size = 0
    integer(c_int64_t) :: step = 0
    type(c_ptr) :: field = c_null_ptr
    integer(c_int64_t) :: block = 0, dimensions = 0, start(3) = 0, shape(3) = 0
    type(c_ptr) :: float32 = c_null_ptr, float64 = c_null_ptr
    integer(c_int64_t) :: strides(3) = 0
    type(c_ptr) :: cycle = c_null_ptr, time = c_null_ptr, values = c_null_ptr
    integer(c_int64_t) :: dtype = 0, components = 0, component_stride = 0
    integer(c_int64_t) :: more_start(2) = 0, more_shape(2) = 0, more_strides(2) = 0
  end type

  interface
    integer(c_int) function c_connect(path, options, pool) bind(c, name="tidepool_connect")
      import
      character(kind=c_char), intent(in) :: path(*)
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: pool
    end function

    integer(c_int) function c_open(pool, declaration, sim) bind(c, name="tidepool_open")
      import
      type(c_ptr), value :: pool
      type(c_declaration), intent(in) :: declaration
      type(c_ptr), intent(out) :: sim
    end function

    pure type(c_ptr) function c_run(sim) bind(c, name="tidepool_run")
      import
      type(c_ptr), value :: sim
    end function

    integer(c_int) function c_send(sim, block) bind(c, name="tidepool_send")
      import
      type(c_ptr), value :: sim
      type(c_block), intent(in) :: block
    end function

    integer(c_int) function c_put_within(sim, block, seconds) bind(c, name="tidepool_put_within")
      import
      type(c_ptr), value :: sim
      type(c_block), intent(in) :: block
      real(c_double), value :: seconds
    end function

    integer(c_int) function c_step_begin(sim, number, time, cycle, step) bind(c, name="tidepool_step_begin")
      import
      type(c_ptr), value :: sim
      integer(c_int64_t), value :: number
      real(c_double), intent(in), optional :: time
      integer(c_int64_t), intent(in), optional :: cycle
      type(c_step), intent(out) :: step
    end function

    integer(c_int) function c_step_put(step, array, seconds) bind(c, name="tidepool_step_put")
      import
      type(c_step), value :: step
      type(c_array), intent(in) :: array
      real(c_double), value :: seconds
    end function

    integer(c_int) function c_step_append(step, table, columns, count, seconds) bind(c, name="tidepool_step_append")
      import
      type(c_step), value :: step
      character(kind=c_char), intent(in) :: table(*)
      type(c_array), intent(in) :: columns(*)
      integer(c_size_t), value :: count
      real(c_double), value :: seconds
    end function

    integer(c_int) function c_step_attributes(step, attributes, count) bind(c, name="tidepool_step_attributes")
      import
      type(c_step), value :: step
      type(c_ptr), value :: attributes
      integer(c_size_t), value :: count
    end function

    integer(c_int) function c_step_submit(step) bind(c, name="tidepool_step_submit")
      import
      type(c_step), value :: step
    end function

    integer(c_int) function c_step_end(step) bind(c, name="tidepool_step_end")
      import
      type(c_step), value :: step
    end function

    integer(c_int) function c_step_abandon(step, why) bind(c, name="tidepool_step_abandon")
      import
      type(c_step), value :: step
      type(c_ptr), value :: why
    end function

    integer(c_int) function c_flush(sim, seconds) bind(c, name="tidepool_flush")
      import
      type(c_ptr), value :: sim
      real(c_double), value :: seconds
    end function

    integer(c_int) function c_finish(sim, last_step, seconds) bind(c, name="tidepool_finish")
      import
      type(c_ptr), value :: sim
      integer(c_int64_t), value :: last_step
      real(c_double), value :: seconds
    end function

    integer(c_int) function c_close(pool, seconds) bind(c, name="tidepool_close")
      import
      type(c_ptr), value :: pool
      real(c_double), value :: seconds
    end function

    subroutine c_free(pool) bind(c, name="tidepool_free")
      import
      type(c_ptr), value :: pool
    end subroutine

    integer(c_int) function c_refuse(message) bind(c, name="tidepool_refuse")
      import
      character(kind=c_char), intent(in) :: message(*)
    end function

    pure type(c_ptr) function c_last_error() bind(c, name="tidepool_last_error")
      import
    end function

    subroutine c_memcpy(to, from, bytes) bind(c, name="memcpy")
      import
      type(c_ptr), value :: to, from
      integer(c_size_t), value :: bytes
    end subroutine

    pure integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
  end interface

contains

  real(c_double) function seconds(timeout)
    real, intent(in), optional :: timeout
    seconds = -1
    if (present(timeout)) seconds = timeout
  end function

  ! Without the blanks that Fortran pads a string with.
  pure function to_c(text)
    character(*), intent(in) :: text
    character(len_trim(text) + 1, kind=c_char) :: to_c
    to_c = trim(text)//c_null_char
  end function

  ! The address of `place`, which now holds `text` for C.
  type(c_ptr) function stored(text, place)
    character(*), intent(in) :: text
    character(text_length + 1, kind=c_char), intent(out), target :: place
    place = to_c(text(:min(len(text), text_length)))
    stored = c_loc(place)
  end function

  ! No function may return a deferred length: gfortran keeps that in a static variable, which threads share.
  function from_c(pointer) result(text)
    type(c_ptr), intent(in) :: pointer
    character(c_strlen(pointer)) :: text
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(pointer, letters, [len(text)])
    text = transfer(letters, text)
  end function

end module
