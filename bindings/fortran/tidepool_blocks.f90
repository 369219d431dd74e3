! Describes a Fortran array or section to the C interface, without copying it.
module tidepool_blocks
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, int64, real32, real64
  use tidepool_c
  implicit none
  private
  public :: locate, submit, widen

  type :: located
    integer :: dtype = 0, rank = 0
    integer(int64) :: extent(4) = 1
    type(c_ptr) :: places(0:4) = c_null_ptr  ! Of the first value, and of its neighbour along each axis.
  end type

  interface locate
    module procedure locate_real32, locate_real64, locate_int8, locate_int16, locate_int32, locate_int64
  end interface

contains

  type(located) function locate_real32(array) result(found)
    implicit real(real32) (a)
    real(real32), intent(in), target :: array(..)
    integer, parameter :: dtype = TIDEPOOL_FLOAT32
    include "tidepool_locate.inc"
  end function

  type(located) function locate_real64(array) result(found)
    implicit real(real64) (a)
    real(real64), intent(in), target :: array(..)
    integer, parameter :: dtype = TIDEPOOL_FLOAT64
    include "tidepool_locate.inc"
  end function

  type(located) function locate_int8(array) result(found)
    implicit integer(int8) (a)
    integer(int8), intent(in), target :: array(..)
    integer, parameter :: dtype = TIDEPOOL_INT8
    include "tidepool_locate.inc"
  end function

  type(located) function locate_int16(array) result(found)
    implicit integer(int16) (a)
    integer(int16), intent(in), target :: array(..)
    integer, parameter :: dtype = TIDEPOOL_INT16
    include "tidepool_locate.inc"
  end function

  type(located) function locate_int32(array) result(found)
    implicit integer(int32) (a)
    integer(int32), intent(in), target :: array(..)
    integer, parameter :: dtype = TIDEPOOL_INT32
    include "tidepool_locate.inc"
  end function

  type(located) function locate_int64(array) result(found)
    implicit integer(int64) (a)
    integer(int64), intent(in), target :: array(..)
    integer, parameter :: dtype = TIDEPOOL_INT64
    include "tidepool_locate.inc"
  end function

  ! The index of an axis's second cell, or of its only one.
  pure integer function second(array, axis)
    type(*), intent(in) :: array(..)
    integer, intent(in) :: axis
    second = int(min(size(array, axis, int64), 2_int64))
  end function

  ! An array with one dimension more than `axes` has its components along `component_axis`, or else the first.
  ! Changes `status` only to an error.
  subroutine set_values(array, axes, component_axis, block, status)
    type(located), intent(in) :: array
    integer, intent(in) :: axes
    integer, intent(in), optional :: component_axis
    type(c_block), intent(inout) :: block
    integer, intent(inout) :: status
    integer(c_intptr_t) :: addresses(0:4)
    integer :: along, axis, place

    along = 1
    if (present(component_axis)) along = component_axis
    if (axes < 1 .or. axes > 3 .or. (array%rank /= axes .and. array%rank /= axes + 1)) then
      status = c_refuse(to_c("start needs one number for each of the data's 1 to 3 dimensions, components aside"))
      return
    else if (along < 1 .or. along > array%rank .or. (array%rank == axes .and. present(component_axis))) then
      status = c_refuse(to_c("component_axis must be the one of the data's dimensions that start has no number for"))
      return
    end if
    addresses = transfer(array%places, addresses)
    block%values = array%places(0)
    block%dtype = array%dtype
    block%dimensions = axes
    place = axes
    do axis = 1, array%rank
      if (array%rank > axes .and. axis == along) then
        block%components = array%extent(axis)
        block%component_stride = addresses(axis) - addresses(0)
      else
        block%shape(place) = array%extent(axis)
        block%strides(place) = addresses(axis) - addresses(0)
        place = place - 1
      end if
    end do
  end subroutine

  ! Puts the block if `seconds` is present, and otherwise sends it.
  integer function submit(sim, step, field, number, start, array, cycle, time, component_axis, seconds) result(status)
    type(c_ptr), intent(in) :: sim
    class(*), intent(in) :: step, start(:)
    character(*), intent(in) :: field
    integer, intent(in) :: number
    type(located), intent(in) :: array
    class(*), intent(in), optional :: cycle
    real(real64), intent(in), optional, target :: time
    integer, intent(in), optional :: component_axis
    real(c_double), intent(in), optional :: seconds
    character(text_length + 1, kind=c_char), target :: name
    integer(c_int64_t), target :: wide_cycle
    type(c_block) :: block

    status = 0
    block%struct_size = c_sizeof(block)
    call set_values(array, size(start), component_axis, block, status)
    if (status /= 0) return
    block%field = stored(field, name)
    block%block = number
    call widen(step, block%step, status)
    call set_start(start, block, status)
    if (present(time)) block%time = c_loc(time)
    if (present(cycle)) then
      call widen(cycle, wide_cycle, status)
      block%cycle = c_loc(wide_cycle)
    end if
    if (status /= 0) return
    if (present(seconds)) then
      status = c_put_within(sim, block, seconds)
    else
      status = c_send(sim, block)
    end if
  end function

  subroutine set_start(start, block, status)
    class(*), intent(in) :: start(:)
    type(c_block), intent(inout) :: block
    integer, intent(inout) :: status
    if (.not. reversed_integers(start, block%start)) then
      status = c_refuse(to_c("start must hold integers of 32 or 64 bits"))
    else if (any(block%start(:size(start)) < 1)) then
      status = c_refuse(to_c("start lies outside the domain: cells count from 1"))
    else
      block%start = block%start - 1
    end if
  end subroutine

  ! Changes `status` only to an error.
  subroutine widen(number, wide, status)
    class(*), intent(in) :: number
    integer(c_int64_t), intent(inout) :: wide
    integer, intent(inout) :: status
    select type (number)
    type is (integer(int32))
      wide = number
    type is (integer(int64))
      wide = number
    class default
      status = c_refuse(to_c("a step or cycle must be an integer of 32 or 64 bits"))
    end select
  end subroutine

end module
