! Describes a Fortran array or section to the C interface, without copying it.
module tidepool_blocks
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, int64, real32, real64, compiler_version
  use tidepool_c
  implicit none
  private
  public :: gather, is_packed, located, locate, points_to_component, list_problem, read_list, &
            set_box, set_reversed, submit, widen

  type :: located
    integer :: dtype = 0, rank = 0
    integer(int64) :: extent(most_axes + 1) = 1
    logical :: is_misplaced = .false.
    type(c_ptr) :: places(0:most_axes + 1) = c_null_ptr  ! Of the first value, and of its neighbour along each axis.
  end type

  ! As it has been since version 8.
  type, bind(c) :: descriptor_head
    integer(c_intptr_t) :: address, offset, element_bytes
    integer(c_int) :: version
    integer(c_signed_char) :: rank, type_code
    integer(c_short) :: attribute
    integer(c_intptr_t) :: span
  end type

  character(*), parameter :: misplaced = " is a pointer to a component, as after p => cells%x, or is transpose(cells%x) "// &
    "or a matrix's %re or %im, and gfortran does not pass those rightly. Pass cells%x itself, (p) in brackets, "// &
    "1*transpose(cells%x), real(z) or aimag(z)"
  character(*), parameter :: no_list = " must be an array of one dimension"

  ! Copies the numbers of an array of one dimension. `problem` is empty, or follows the argument's name in a message.
  interface read_list
    module procedure read_int64, read_real64
  end interface

  ! Puts one number for each axis into the two members that a C struct has for them. The library refuses too many axes.
  interface set_reversed
    module procedure set_reversed_int64, set_reversed_real64
  end interface

  ! Of a default logical, the library reads the first byte.
  interface locate
    module procedure locate_real32, locate_real64, locate_int8, locate_int16, locate_int32, locate_int64
    module procedure locate_complex, locate_double_complex, locate_bool, locate_logical
  end interface

contains

  include "tidepool_locate.inc"

  ! Fortran cannot ask how an array is passed, so this reads gfortran's descriptor. Zeros for other compilers.
  type(descriptor_head) function head_of(array) result(head)
    type(*), intent(in) :: array(..)
    abstract interface
      subroutine descriptor_copier(head, array, bytes)
        import :: descriptor_head, c_size_t
        type(descriptor_head), intent(out) :: head
        type(*), intent(in) :: array(..)
        integer(c_size_t), value :: bytes
      end subroutine
    end interface
    procedure(descriptor_copier), pointer :: copy_descriptor

    head = descriptor_head(0, 0, 0, 0, 0, 0, 0, 0)
    if (rank(array) == 0 .or. size(array, kind=int64) <= 0 .or. index(compiler_version(), "GCC") /= 1) return
    call c_f_procpointer(c_funloc(c_memcpy), copy_descriptor)
    call copy_descriptor(head, array, c_sizeof(head))
  end function

  ! Whether the array is a pointer to a component, as after p => cells%pressure, or a section of one.
  ! gfortran passes a section of such a pointer with the address of other values, and nothing tells that from
  ! the whole pointer.
  logical function points_to_component(array, cell_bytes)
    type(*), intent(in) :: array(..)
    integer, intent(in) :: cell_bytes
    type(descriptor_head) :: head
    head = head_of(array)
    points_to_component = head%span > cell_bytes
  end function

  ! For state%psi%re, gfortran 12 passes the complex array itself. It cannot compile the same with %im, except
  ! within transpose(), so an array of two dimensions could be either part.
  subroutine mend_real_part(head, found)
    type(descriptor_head), intent(in) :: head
    type(located), intent(inout) :: found
    integer, parameter :: complex_type = 4
    integer(c_intptr_t) :: addresses(0:found%rank)
    if (head%type_code /= complex_type .or. head%span /= head%element_bytes .or. found%rank == 2) return
    if (index(compiler_version(), "GCC version 12.") /= 1) return
    addresses = transfer(found%places(:found%rank), addresses)
    found%places(:found%rank) = transfer(addresses + (addresses - addresses(0)), found%places)
    found%is_misplaced = .false.
  end subroutine

  pure function list_problem(dimensions, is_misplaced) result(problem)
    integer, intent(in) :: dimensions
    logical, intent(in) :: is_misplaced
    character(merge(len(no_list), merge(len(misplaced), 0, is_misplaced), dimensions /= 1)) :: problem
    problem = misplaced
    if (dimensions /= 1) problem = no_list
  end function

  type(c_ptr) function place_in(list, number)
    type(located), intent(in) :: list
    integer(int64), intent(in) :: number
    integer(c_intptr_t) :: addresses(0:1)
    addresses = transfer(list%places(:1), addresses)
    place_in = transfer(addresses(0) + (number - 1)*(addresses(1) - addresses(0)), place_in)
  end function

  include "tidepool_list.inc"

  pure logical function is_packed(array, bytes)
    type(located), intent(in) :: array
    integer, intent(in) :: bytes
    integer(c_intptr_t) :: addresses(0:most_axes + 1)
    integer :: axis
    addresses = transfer(array%places, addresses)
    is_packed = all([(array%extent(axis) == 1 .or. addresses(axis) - addresses(0) == bytes*product(array%extent(:axis - 1)), &
                      axis=1, array%rank)])
  end function

  ! Copies an array of one or two dimensions, whose elements have so many bytes.
  subroutine gather(array, bytes, copy)
    type(located), intent(in) :: array
    integer, intent(in) :: bytes
    integer(int8), intent(out), target :: copy(bytes, array%extent(1), array%extent(2))
    integer(c_intptr_t) :: addresses(0:2), from
    integer(int64) :: i, j
    if (is_packed(array, bytes)) then
      call c_memcpy(c_loc(copy), array%places(0), size(copy, kind=c_size_t))
      return
    end if
    addresses = transfer(array%places(:2), addresses)
    do j = 1, array%extent(2)
      do i = 1, array%extent(1)
        from = addresses(0) + (i - 1)*(addresses(1) - addresses(0)) + (j - 1)*(addresses(2) - addresses(0))
        call c_memcpy(c_loc(copy(1, i, j)), transfer(from, c_null_ptr), int(bytes, c_size_t))
      end do
    end do
  end subroutine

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
    integer(c_intptr_t) :: addresses(0:most_axes + 1)
    integer(int64) :: lengths(most_axes), strides(most_axes)
    integer :: along, axis, place

    along = 1
    if (present(component_axis)) along = component_axis
    if (axes < 1 .or. axes > most_axes .or. (array%rank /= axes .and. array%rank /= axes + 1)) then
      status = c_refuse(to_c("start needs one number for each of the data's 1 to 5 dimensions, components aside"))
      return
    else if (along < 1 .or. along > array%rank .or. (array%rank == axes .and. present(component_axis))) then
      status = c_refuse(to_c("component_axis must be the one of the data's dimensions that start has no number for"))
      return
    else if (array%is_misplaced) then
      status = c_refuse(to_c("data"//misplaced))
      return
    end if
    addresses = transfer(array%places, addresses)
    block%values = array%places(0)
    block%dtype = array%dtype
    block%dimensions = axes
    lengths = 0
    strides = 0
    place = axes
    do axis = 1, array%rank
      if (array%rank > axes .and. axis == along) then
        block%components = array%extent(axis)
        block%component_stride = addresses(axis) - addresses(0)
      else
        lengths(place) = array%extent(axis)
        strides(place) = addresses(axis) - addresses(0)
        place = place - 1
      end if
    end do
    block%shape = lengths(:3)
    block%more_shape = lengths(4:)
    block%strides = strides(:3)
    block%more_strides = strides(4:)
  end subroutine

  ! Puts the block if `seconds` is present, and otherwise sends it.
  integer function submit(sim, step, field, number, start, array, cycle, time, component_axis, seconds) result(status)
    type(c_ptr), intent(in) :: sim
    class(*), intent(in) :: step
    character(*), intent(in) :: field
    integer, intent(in) :: number
    type(located), intent(in) :: start, array
    class(*), intent(in), optional :: cycle
    real(real64), intent(in), optional, target :: time
    integer, intent(in), optional :: component_axis
    real(c_double), intent(in), optional :: seconds
    character(text_length + 1, kind=c_char), target :: name
    integer(c_int64_t), target :: wide_cycle
    type(c_block) :: block

    block%struct_size = c_sizeof(block)
    call set_box(start, array, component_axis, block, status)
    if (status /= 0) return
    block%field = stored(field, name)
    block%block = number
    call widen(step, block%step, status)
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

  subroutine set_box(start, array, component_axis, block, status)
    type(located), intent(in) :: start, array
    integer, intent(in), optional :: component_axis
    type(c_block), intent(inout) :: block
    integer, intent(out) :: status
    integer(int64), allocatable :: corner(:)
    character(:), allocatable :: problem
    status = 0
    call read_list(start, corner, problem)
    if (problem /= "") status = c_refuse(to_c("start"//problem))
    if (status == 0) call set_values(array, size(corner), component_axis, block, status)
    if (status /= 0) return
    if (any(corner < 1)) then
      status = c_refuse(to_c("start lies outside the domain: cells count from 1"))
    else
      call set_reversed(corner - 1, block%start, block%more_start)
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
