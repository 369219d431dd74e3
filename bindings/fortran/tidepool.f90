! Writing to a pool from Fortran 2018. <tidepool/tidepool.h> states what each call promises.
!
! Give shapes, starts, origins and spacings in Fortran's order, as for a(nx, ny, nz), with starts from 1.
! The axes are stored reversed, so nothing is transposed: other languages see (nz, ny, nx).
! Each function returns a status, and tidepool_last_error() says why it was not TIDEPOOL_OK.
module tidepool
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  use tidepool_c
  use tidepool_blocks
  implicit none
  private
  public :: tidepool_last_error

  integer, parameter, public :: TIDEPOOL_OK = 0, TIDEPOOL_INVALID = 1, TIDEPOOL_CONFLICT = 2, &
    TIDEPOOL_DENIED = 3, TIDEPOOL_CLOSED = 4, TIDEPOOL_NOT_FOUND = 5, TIDEPOOL_CORRUPT = 6, &
    TIDEPOOL_UNAVAILABLE = 7, TIDEPOOL_TIMEOUT = 8, TIDEPOOL_NO_MEMORY = 9, TIDEPOOL_INTERNAL = 10, &
    TIDEPOOL_BUSY = 11, TIDEPOOL_IN_DOUBT = 12
  integer, parameter, public :: TIDEPOOL_FLOAT32 = 0, TIDEPOOL_FLOAT64 = 1
  integer, parameter, public :: TIDEPOOL_CODEC_FAST = 0, TIDEPOOL_CODEC_SMALL = 1
  integer, parameter, public :: TIDEPOOL_ENCODE_HELPER = 0, TIDEPOOL_ENCODE_RANK = 1, TIDEPOOL_ENCODE_AUTO = 2

  ! Set exactly one of the three errors, or `lossless`.
  type, public :: tidepool_field
    character(text_length) :: name
    integer(int64), allocatable :: shape(:)
    integer :: dtype
    integer :: blocks
    real(real64) :: abs_error = 0, rel_error = 0, pointwise_error = 0
    logical :: lossless = .false.
    integer :: codec = TIDEPOOL_CODEC_FAST
    integer :: every = 1
    real(real64), allocatable :: fill_value
    logical :: holes = .false.
    character(text_length) :: units = ""
    real(real64), allocatable :: origin(:), spacing(:)
    real(real64), allocatable :: features_above
    logical :: pictures = .false.
    character(text_length) :: plugins = ""  ! Names, separated by blanks.
  end type

  type, public :: tidepool_sim
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: run => sim_run
    procedure, private :: send32, send64, put32, put64
    generic :: send => send32, send64
    generic :: put => put32, put64
    procedure :: flush => sim_flush
  end type

  type, public :: tidepool_pool
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: connect => pool_connect
    procedure :: open => pool_open
    procedure :: close => pool_close
    procedure :: free => pool_free
  end type

  ! What a c_field points to.
  type :: field_referents
    character(text_length + 1, kind=c_char) :: name, units, plugin_names
    type(c_ptr) :: plugins(text_length)
  end type

contains

  function tidepool_last_error() result(text)
    character(:), allocatable :: text
    text = from_c(c_last_error())
  end function

  integer function pool_connect(pool, path, encode, buffer_bytes, open_timeout, exit_timeout) result(status)
    class(tidepool_pool), intent(out) :: pool
    character(*), intent(in) :: path
    integer, intent(in), optional :: encode
    integer(int64), intent(in), optional :: buffer_bytes
    real, intent(in), optional :: open_timeout, exit_timeout
    type(c_options) :: options
    options%struct_size = c_sizeof(options)
    if (present(encode)) options%encode = encode
    if (present(buffer_bytes)) options%buffer_bytes = buffer_bytes
    if (present(open_timeout)) options%open_timeout = open_timeout
    if (present(exit_timeout)) options%exit_timeout = exit_timeout
    status = c_connect(to_c(path), options, pool%handle)
  end function

  ! `first_step` and `step_stride` are integers of 32 or 64 bits.
  integer function pool_open(pool, sim, name, fields, run, first_step, step_stride) result(status)
    class(tidepool_pool), intent(in) :: pool
    type(tidepool_sim), intent(out) :: sim
    character(*), intent(in) :: name
    type(tidepool_field), intent(in), target :: fields(:)
    character(*), intent(in), optional :: run
    class(*), intent(in), optional :: first_step, step_stride
    character(text_length + 1, kind=c_char), target :: c_name, c_run_name
    type(field_referents), allocatable, target :: referents(:)
    type(c_field), allocatable, target :: converted(:)
    type(c_declaration) :: declaration
    integer :: i

    status = TIDEPOOL_OK
    allocate (referents(size(fields)), converted(size(fields)))
    do i = 1, size(fields)
      call convert_field(fields(i), referents(i), converted(i), status)
    end do
    declaration%struct_size = c_sizeof(declaration)
    declaration%name = stored(name, c_name)
    if (present(run)) declaration%run = stored(run, c_run_name)
    if (present(first_step)) call widen(first_step, declaration%first_step, status)
    if (present(step_stride)) call widen(step_stride, declaration%step_stride, status)
    declaration%field_count = size(fields)
    if (size(fields) > 0) declaration%fields = c_loc(converted)
    if (status == TIDEPOOL_OK) status = c_open(pool%handle, declaration, sim%handle)
  end function

  ! Flushes every run and hangs up.
  integer function pool_close(pool, timeout) result(status)
    class(tidepool_pool), intent(in) :: pool
    real, intent(in), optional :: timeout
    status = c_close(pool%handle, seconds(timeout))
  end function

  ! The pool's runs must not be used afterwards.
  subroutine pool_free(pool)
    class(tidepool_pool), intent(inout) :: pool
    call c_free(pool%handle)
    pool%handle = c_null_ptr
  end subroutine

  function sim_run(sim) result(run)
    class(tidepool_sim), intent(in) :: sim
    character(:), allocatable :: run
    run = from_c(c_run(sim%handle))
  end function

  ! `data` is an array or a section, such as u(1:nx, 1:ny, 1:nz). `block` counts from 0, as MPI ranks do.
  ! `step`, `start` and `cycle` are integers of 32 or 64 bits.
  integer function send32(sim, step, field, block, start, data, cycle, time) result(status)
    class(tidepool_sim), intent(in) :: sim
    class(*), intent(in) :: step, start(:)
    character(*), intent(in) :: field
    integer, intent(in) :: block
    real(real32), intent(in), target :: data(..)
    class(*), intent(in), optional :: cycle
    real(real64), intent(in), optional :: time
    status = submit(sim%handle, step, field, block, start, values32(data), cycle, time)
  end function

  integer function send64(sim, step, field, block, start, data, cycle, time) result(status)
    class(tidepool_sim), intent(in) :: sim
    class(*), intent(in) :: step, start(:)
    character(*), intent(in) :: field
    integer, intent(in) :: block
    real(real64), intent(in), target :: data(..)
    class(*), intent(in), optional :: cycle
    real(real64), intent(in), optional :: time
    status = submit(sim%handle, step, field, block, start, values64(data), cycle, time)
  end function

  integer function put32(sim, step, field, block, start, data, cycle, time, timeout) result(status)
    class(tidepool_sim), intent(in) :: sim
    class(*), intent(in) :: step, start(:)
    character(*), intent(in) :: field
    integer, intent(in) :: block
    real(real32), intent(in), target :: data(..)
    class(*), intent(in), optional :: cycle
    real(real64), intent(in), optional :: time
    real, intent(in), optional :: timeout
    status = submit(sim%handle, step, field, block, start, values32(data), cycle, time, seconds(timeout))
  end function

  integer function put64(sim, step, field, block, start, data, cycle, time, timeout) result(status)
    class(tidepool_sim), intent(in) :: sim
    class(*), intent(in) :: step, start(:)
    character(*), intent(in) :: field
    integer, intent(in) :: block
    real(real64), intent(in), target :: data(..)
    class(*), intent(in), optional :: cycle
    real(real64), intent(in), optional :: time
    real, intent(in), optional :: timeout
    status = submit(sim%handle, step, field, block, start, values64(data), cycle, time, seconds(timeout))
  end function

  integer function sim_flush(sim, timeout) result(status)
    class(tidepool_sim), intent(in) :: sim
    real, intent(in), optional :: timeout
    status = c_flush(sim%handle, seconds(timeout))
  end function

  subroutine convert_field(field, referents, converted, status)
    type(tidepool_field), intent(in), target :: field
    type(field_referents), intent(out), target :: referents
    type(c_field), intent(out) :: converted
    integer, intent(inout) :: status
    integer :: axes

    axes = 0
    if (allocated(field%shape)) axes = size(field%shape)
    converted = c_field(struct_size=c_sizeof(converted), dtype=field%dtype, dimensions=axes, &
      blocks=field%blocks, abs_error=field%abs_error, rel_error=field%rel_error, &
      pointwise_error=field%pointwise_error, lossless=merge(1, 0, field%lossless), codec=field%codec, &
      every=field%every, holes=merge(1, 0, field%holes), pictures=merge(1, 0, field%pictures))
    converted%name = stored(field%name, referents%name)
    converted%units = stored(field%units, referents%units)
    converted%plugins = stored_plugins(field%plugins, referents)
    if (allocated(field%fill_value)) converted%fill_value = c_loc(field%fill_value)
    if (allocated(field%features_above)) converted%features_above = c_loc(field%features_above)
    if (axes < 1 .or. axes > 3) return  ! The library refuses it.
    converted%shape(axes:1:-1) = field%shape
    if (allocated(field%origin)) call reverse(field%origin, converted%origin(:axes), "origin")
    if (allocated(field%spacing)) call reverse(field%spacing, converted%spacing(:axes), "spacing")
  contains
    subroutine reverse(given, reversed, what)
      real(real64), intent(in) :: given(:)
      real(c_double), intent(inout) :: reversed(:)
      character(*), intent(in) :: what
      if (size(given) == size(reversed)) then
        reversed = given(size(given):1:-1)
      else
        status = c_refuse(to_c('field "'//trim(field%name)//'": '//what//" needs one number for each axis"))
      end if
    end subroutine
  end subroutine

  type(c_ptr) function stored_plugins(names, referents)
    character(text_length), intent(in) :: names
    type(field_referents), intent(inout), target :: referents
    integer :: i, found
    logical :: in_name

    referents%plugins = c_null_ptr
    referents%plugin_names = repeat(c_null_char, text_length + 1)
    found = 0
    in_name = .false.
    do i = 1, len_trim(names)
      if (names(i:i) /= " ") then
        referents%plugin_names(i:i) = names(i:i)
        if (.not. in_name) then
          found = found + 1
          referents%plugins(found) = c_loc(referents%plugin_names(i:i))
        end if
      end if
      in_name = names(i:i) /= " "
    end do
    stored_plugins = c_loc(referents%plugins)
  end function

  real(c_double) function seconds(timeout)
    real, intent(in), optional :: timeout
    seconds = -1
    if (present(timeout)) seconds = timeout
  end function
end module
