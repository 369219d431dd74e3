! Describes a Fortran array or section to the C interface, without copying it.
module tidepool_blocks
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  use tidepool_c
  implicit none
  private
  public :: values32, values64, submit, widen

contains

  type(c_block) function values32(data) result(block)
    real(real32), intent(in), target :: data(..)
    type(c_ptr) :: cells(0:3)
    call locate32(data, cells)
    block = layout(shape(data, int64), cells)
    block%float32 = cells(0)
  end function

  type(c_block) function values64(data) result(block)
    real(real64), intent(in), target :: data(..)
    type(c_ptr) :: cells(0:3)
    call locate64(data, cells)
    block = layout(shape(data, int64), cells)
    block%float64 = cells(0)
  end function

  subroutine locate32(data, cells)
    integer, parameter :: wp = real32
    include "tidepool_locate.inc"
  end subroutine

  subroutine locate64(data, cells)
    integer, parameter :: wp = real64
    include "tidepool_locate.inc"
  end subroutine

  ! The index of an axis's second cell, or of its only one.
  pure integer function second(array, axis)
    type(*), intent(in) :: array(..)
    integer, intent(in) :: axis
    second = int(min(size(array, axis, int64), 2_int64))
  end function

  ! `cells` holds the addresses of the first cell and of its neighbour along each axis.
  type(c_block) function layout(extent, cells) result(block)
    integer(int64), intent(in) :: extent(:)
    type(c_ptr), intent(in) :: cells(0:3)
    integer(c_intptr_t) :: addresses(0:3)
    integer :: axes
    axes = size(extent)
    block = c_block(struct_size=c_sizeof(block), dimensions=axes)
    if (axes > 3) return  ! The library refuses it.
    addresses = transfer(cells, addresses)
    block%shape(axes:1:-1) = extent
    block%strides(axes:1:-1) = addresses(1:axes) - addresses(0)
  end function

  ! Puts the block if `seconds` is present, and otherwise sends it.
  integer function submit(sim, step, field, number, start, values, cycle, time, seconds) result(status)
    type(c_ptr), intent(in) :: sim
    class(*), intent(in) :: step, start(:)
    character(*), intent(in) :: field
    integer, intent(in) :: number
    type(c_block), intent(in) :: values
    class(*), intent(in), optional :: cycle
    real(real64), intent(in), optional, target :: time
    real(c_double), intent(in), optional :: seconds
    character(text_length + 1, kind=c_char), target :: name
    integer(c_int64_t), target :: wide_cycle
    type(c_block) :: block

    status = 0
    block = values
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
    if (size(start) /= block%dimensions .or. size(start) > 3) then
      status = c_refuse(to_c("start needs one number for each of the data's 1 to 3 dimensions"))
    else if (.not. reversed_integers(start, block%start)) then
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
