! Writing to a pool from Fortran 2018. <tidepool/tidepool.h> states what each call promises.
!
! Give shapes, starts, origins, spacings and axes in Fortran's order, as for a(nx, ny, nz), with starts from 1.
! The axes are stored reversed, so nothing is transposed: other languages see (nz, ny, nx).
! Each function returns a status, and tidepool_last_error() says why it was not TIDEPOOL_OK.
!
! Every array argument has a type and an assumed rank, which is the only way in which gfortran 12 passes enough
! to read it rightly or refuse it. To a class(*) array it passes a%x as the whole of `a`. An assumed shape,
! contiguous or not, hides that a pointer to a%x has come with the wrong strides.
module tidepool
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, int64, real32, real64
  use tidepool_c
  use tidepool_blocks
  use tidepool_fields
  use tidepool_attributes
  use tidepool_steps
  implicit none
  private
  public :: tidepool_field, tidepool_derived, tidepool_attribute, tidepool_step, tidepool_rows, tidepool_last_error
  public :: TIDEPOOL_FLOAT32, TIDEPOOL_FLOAT64, TIDEPOOL_INT8, TIDEPOOL_INT16, TIDEPOOL_INT32, TIDEPOOL_INT64
  public :: TIDEPOOL_BOOL, TIDEPOOL_COMPLEX64, TIDEPOOL_COMPLEX128

  integer, parameter, public :: TIDEPOOL_OK = 0, TIDEPOOL_INVALID = 1, TIDEPOOL_CONFLICT = 2, &
    TIDEPOOL_DENIED = 3, TIDEPOOL_CLOSED = 4, TIDEPOOL_NOT_FOUND = 5, TIDEPOOL_CORRUPT = 6, &
    TIDEPOOL_UNAVAILABLE = 7, TIDEPOOL_TIMEOUT = 8, TIDEPOOL_NO_MEMORY = 9, TIDEPOOL_INTERNAL = 10, &
    TIDEPOOL_BUSY = 11, TIDEPOOL_IN_DOUBT = 12
  integer, parameter, public :: TIDEPOOL_CODEC_FAST = 0, TIDEPOOL_CODEC_SMALL = 1, TIDEPOOL_CODEC_BEST = 2, &
    TIDEPOOL_CODEC_WAVE = 3
  integer, parameter, public :: TIDEPOOL_ENCODE_RANK = 1, TIDEPOOL_ENCODE_AUTO = 2, TIDEPOOL_ENCODE_HELPER = 3
  integer, parameter, public :: TIDEPOOL_UPLINK_SHARED = 0, TIDEPOOL_UPLINK_PRIVATE = 1

  type, public :: tidepool_sim
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: run => sim_run
    include "tidepool_bindings.inc"
    procedure :: step => sim_step
    procedure :: flush => sim_flush
    procedure :: finish => sim_finish
  end type

  type, public :: tidepool_pool
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: connect => pool_connect
    procedure, private :: pool_open, pool_open_steps
    generic :: open => pool_open, pool_open_steps
    procedure :: close => pool_close
    procedure :: free => pool_free
  end type

contains

  function tidepool_last_error() result(text)
    character(c_strlen(c_last_error())) :: text
    text = from_c(c_last_error())
  end function

  integer function pool_connect(pool, path, encode, buffer_bytes, open_timeout, exit_timeout, uplink, &
                                wait_timeout) result(status)
    class(tidepool_pool), intent(out) :: pool
    character(*), intent(in) :: path
    integer, intent(in), optional :: encode, uplink
    integer(int64), intent(in), optional :: buffer_bytes
    real, intent(in), optional :: open_timeout, exit_timeout, wait_timeout
    type(c_options) :: options
    options%struct_size = c_sizeof(options)
    if (present(encode)) options%encode = encode
    if (present(buffer_bytes)) options%buffer_bytes = buffer_bytes
    if (present(open_timeout)) options%open_timeout = open_timeout
    if (present(exit_timeout)) options%exit_timeout = exit_timeout
    if (present(uplink)) options%uplink = uplink
    if (present(wait_timeout)) options%wait_timeout = wait_timeout
    status = c_connect(to_c(path), options, pool%handle)
  end function

  ! `first_step` and `step_stride` are integers of 32 or 64 bits.
  integer function pool_open(pool, sim, name, fields, run, first_step, step_stride, attributes, expire_after, &
      keep_last, keep_if) result(status)
    class(tidepool_pool), intent(in) :: pool
    type(tidepool_sim), intent(out) :: sim
    character(*), intent(in) :: name
    type(tidepool_field), intent(in), target :: fields(..)
    character(*), intent(in), optional :: run
    class(*), intent(in), optional :: first_step, step_stride
    type(tidepool_attribute), intent(in), optional, target :: attributes(..)
    integer, intent(in), optional :: expire_after, keep_last  ! Seconds, and steps.
    character(*), intent(in), optional :: keep_if

    status = check_list(fields, storage_size(fields)/8, "fields")
    if (status == TIDEPOOL_OK .and. present(attributes)) status = check_list(attributes, storage_size(attributes)/8, "attributes")
    if (status /= TIDEPOOL_OK) return
    select rank (fields)
    rank (1)
      if (.not. present(attributes)) then
        status = open_run(pool, sim, name, fields, run, first_step, step_stride, expire_after=expire_after, &
          keep_last=keep_last, keep_if=keep_if)
        return
      end if
      select rank (attributes)
      rank (1)
        status = open_run(pool, sim, name, fields, run, first_step, step_stride, attributes, expire_after, keep_last, &
          keep_if)
      end select
    end select
  end function

  ! For whole steps. `writer` counts from 0, as MPI ranks do. `derive` has what tidepool_derived() gives.
  integer function pool_open_steps(pool, sim, name, writer, writers, run, attributes, expire_after, keep_last, &
      derive, keep_if) result(status)
    class(tidepool_pool), intent(in) :: pool
    type(tidepool_sim), intent(out) :: sim
    character(*), intent(in) :: name
    integer, intent(in) :: writer, writers
    character(*), intent(in), optional :: run
    type(tidepool_attribute), intent(in), optional :: attributes(:)
    integer, intent(in), optional :: expire_after, keep_last
    type(tidepool_field), intent(in), optional :: derive(:)
    character(*), intent(in), optional :: keep_if
    type(tidepool_field), allocatable :: fields(:)
    allocate (fields(0))
    if (present(derive)) fields = derive
    status = open_run(pool, sim, name, fields, run, attributes=attributes, seat=[writer, writers], &
      expire_after=expire_after, keep_last=keep_last, keep_if=keep_if)
  end function

  integer function check_list(list, entry_bytes, what) result(status)
    type(*), intent(in) :: list(..)
    integer, intent(in) :: entry_bytes
    character(*), intent(in) :: what
    character(:), allocatable :: problem
    status = TIDEPOOL_OK
    problem = list_problem(rank(list), points_to_component(list, entry_bytes))
    if (problem /= "") status = c_refuse(to_c(what//problem))
  end function

  integer function open_run(pool, sim, name, fields, run, first_step, step_stride, attributes, expire_after, &
      keep_last, keep_if, seat) result(status)
    class(tidepool_pool), intent(in) :: pool
    type(tidepool_sim), intent(inout) :: sim
    character(*), intent(in) :: name
    type(tidepool_field), intent(in), target :: fields(:)
    character(*), intent(in), optional :: run
    class(*), intent(in), optional :: first_step, step_stride
    type(tidepool_attribute), intent(in), optional, target :: attributes(:)
    integer, intent(in), optional :: expire_after, keep_last, seat(2)
    character(*), intent(in), optional :: keep_if
    character(:, kind=c_char), allocatable, target :: condition
    type(c_attribute), allocatable, target :: described(:)
    character(text_length + 1, kind=c_char), target :: c_name, c_run_name
    type(field_referents), allocatable, target :: referents(:)
    type(c_field), allocatable, target :: converted(:)
    type(c_declaration) :: declaration
    integer :: i

    status = TIDEPOOL_OK
    allocate (referents(size(fields)), converted(size(fields)))
    do i = 1, size(fields)
      call describe_field(fields(i), referents(i), converted(i), status)
    end do
    if (present(seat)) declaration = c_declaration(writer=seat(1), writers=seat(2))
    if (present(attributes)) call describe_attributes(attributes, field_name(fields), described, converted, declaration, status)
    declaration%struct_size = c_sizeof(declaration)
    declaration%name = stored(name, c_name)
    if (present(run)) declaration%run = stored(run, c_run_name)
    if (present(first_step)) call widen(first_step, declaration%first_step, status)
    if (present(step_stride)) call widen(step_stride, declaration%step_stride, status)
    if (present(expire_after)) declaration%expire_after = expire_after
    if (present(keep_last)) declaration%keep_last = keep_last
    if (present(keep_if)) then
      condition = to_c(keep_if)
      declaration%keep_if = c_loc(condition)
    end if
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
    character(c_strlen(c_run(sim%handle))) :: run
    run = from_c(c_run(sim%handle))
  end function

  ! Begins this writer's next step. `number` and `cycle` are integers of 32 or 64 bits.
  integer function sim_step(sim, step, number, time, cycle) result(status)
    class(tidepool_sim), intent(in) :: sim
    type(tidepool_step), intent(out) :: step
    class(*), intent(in) :: number
    real(real64), intent(in), optional :: time
    class(*), intent(in), optional :: cycle
    status = begin_step(sim%handle, step, number, time, cycle)
  end function

  ! `data` is an array or a section, such as u(1:nx, 1:ny, 1:nz). `block` counts from 0, as MPI ranks do.
  ! `step`, `start` and `cycle` are integers of 32 or 64 bits.
  ! Components are the first dimension, as in v(3, nx, ny, nz), or else the one that `component_axis` numbers.
  include "tidepool_send.inc"

  include "tidepool_put.inc"

  integer function sim_flush(sim, timeout) result(status)
    class(tidepool_sim), intent(in) :: sim
    real, intent(in), optional :: timeout
    status = c_flush(sim%handle, seconds(timeout))
  end function

  ! Flushes, and declares that the run ends with `last_step`, an integer of 32 or 64 bits.
  integer function sim_finish(sim, last_step, timeout) result(status)
    class(tidepool_sim), intent(in) :: sim
    class(*), intent(in) :: last_step
    real, intent(in), optional :: timeout
    integer(c_int64_t) :: last
    status = TIDEPOOL_OK
    call widen(last_step, last, status)
    if (status == TIDEPOOL_OK) status = c_finish(sim%handle, last, seconds(timeout))
  end function
end module
