! Attributes of a run and of its fields.
module tidepool_attributes
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  use tidepool_c
  use tidepool_blocks
  implicit none
  private
  public :: tidepool_attribute, describe_attributes

  integer, parameter :: most_words = 2049  ! Above the library's limit, so that it refuses what is cut here.
  integer, parameter :: text = 1, integers = 2, reals = 3

  ! It has no allocatable components, for the reason that a tidepool_field has none.
  type :: tidepool_attribute
    private
    character(text_length + 1, kind=c_char) :: name = ""
    character(text_length) :: field = "", problem = ""
    integer :: holds = text, count = 0
    integer(c_int64_t) :: words(most_words + 1)  ! The numbers' bits, or the text and a null.
  end type

  interface tidepool_attribute
    module procedure of_text, of_int32, of_int64, of_real32, of_real64, of_logical
  end interface

contains

  ! `value` is text, or one or several numbers of 32 or 64 bits. It belongs to the run, unless `field` names one.
  type(tidepool_attribute) function of_text(name, value, field) result(attribute)
    character(*), intent(in) :: name, value
    character(*), intent(in), optional :: field
    call begin(attribute, name, field)
    call set(attribute, text, transfer(to_c(value(:min(len(value), 8*most_words)))//repeat(c_null_char, 7), [0_int64]))
  end function

  include "tidepool_attribute.inc"

  ! Without this, the compiler's message would be about the type's private components.
  type(tidepool_attribute) function of_logical(name, value, field) result(attribute)
    character(*), intent(in) :: name
    logical, intent(in) :: value
    character(*), intent(in), optional :: field
    call begin(attribute, name, field)
    attribute%problem = " must be text, or numbers of 32 or 64 bits: write "//merge("1", "0", value)
  end function

  type(tidepool_attribute) function of_numbers(name, value, field) result(attribute)
    character(*), intent(in) :: name
    type(located), intent(in) :: value
    character(*), intent(in), optional :: field
    type(located) :: list
    integer(int64), allocatable :: whole(:)
    real(real64), allocatable :: floating(:)
    character(:), allocatable :: problem
    call begin(attribute, name, field)
    list = value
    list%rank = max(value%rank, 1)  ! One number is a list of one.
    if (list%dtype == TIDEPOOL_INT32 .or. list%dtype == TIDEPOOL_INT64) then
      call read_list(list, whole, problem)
      call set(attribute, integers, whole)
    else
      call read_list(list, floating, problem)
      call set(attribute, reals, transfer(floating, [0_int64], size(floating)))
    end if
    if (attribute%count == 0) attribute%problem = " must hold at least one number"
    if (problem /= "") attribute%problem = problem
  end function

  subroutine begin(attribute, name, field)
    type(tidepool_attribute), intent(inout) :: attribute
    character(*), intent(in) :: name
    character(*), intent(in), optional :: field
    attribute%name = to_c(name(:min(len(name), text_length)))
    if (present(field)) attribute%field = field
  end subroutine

  subroutine set(attribute, holds, words)
    type(tidepool_attribute), intent(inout) :: attribute
    integer, intent(in) :: holds
    integer(int64), intent(in) :: words(:)
    attribute%holds = holds
    attribute%count = min(size(words), size(attribute%words))
    attribute%words(:attribute%count) = words(:attribute%count)
  end subroutine

  ! Sorts the attributes into `described`, which points into `given`, and gives each field and the run its own.
  ! `names` are those of `fields`. Changes `status` only to an error.
  subroutine describe_attributes(given, names, described, fields, declaration, status)
    type(tidepool_attribute), intent(in), target :: given(:)
    character(*), intent(in) :: names(:)
    type(c_attribute), intent(out), target :: described(:)
    type(c_field), intent(inout) :: fields(:)
    type(c_declaration), intent(inout) :: declaration
    integer, intent(inout) :: status
    logical :: taken(size(given))
    integer :: i

    taken = .false.
    call take("", declaration%attributes, declaration%attribute_count)
    do i = 1, size(fields)
      call take(names(i), fields(i)%attributes, fields(i)%attribute_count)
    end do
    do i = 1, size(given)
      if (.not. taken(i)) call refuse(given(i), "its field is not declared")
      if (given(i)%problem /= "") call refuse(given(i), "its value"//given(i)%problem)
    end do

  contains

    subroutine take(owner, first, number)
      character(*), intent(in) :: owner
      type(c_ptr), intent(inout) :: first
      integer(c_size_t), intent(inout) :: number
      integer :: j, next
      do j = 1, size(given)
        if (taken(j) .or. given(j)%field /= owner) cycle
        taken(j) = .true.
        next = count(taken)
        described(next)%name = c_loc(given(j)%name)
        if (given(j)%holds == text) described(next)%text = c_loc(given(j)%words)
        if (given(j)%holds == integers) described(next)%integers = c_loc(given(j)%words)
        if (given(j)%holds == reals) described(next)%reals = c_loc(given(j)%words)
        described(next)%count = given(j)%count
        if (number == 0) first = c_loc(described(next))
        number = number + 1
      end do
    end subroutine

    subroutine refuse(attribute, problem)
      type(tidepool_attribute), intent(in) :: attribute
      character(*), intent(in) :: problem
      status = c_refuse(to_c("attribute '"//attribute%name(:index(attribute%name, c_null_char) - 1)//"': "//problem))
    end subroutine
  end subroutine

end module
