! Attributes of a run and of its fields.
module tidepool_attributes
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  use tidepool_c
  use tidepool_blocks
  implicit none
  private
  public :: tidepool_attribute, describe_attributes

  integer, parameter :: own_words = 2048
  integer, parameter :: text = 1, integers = 2, reals = 3

  ! It has no allocatable components, for the reason that a tidepool_field has none.
  type :: tidepool_attribute
    private
    character(text_length + 1, kind=c_char) :: name = ""
    character(text_length) :: field = "", problem = ""
    integer :: holds = text, count = 0  ! Of numbers or texts.
    integer(c_int64_t) :: words(own_words)  ! The numbers' bits, or texts of one length that each end with a null.
    type(c_ptr) :: many_words = c_null_ptr  ! Instead, if they do not fit. Copies share them, so they are never freed.
    integer :: words_in_a_text = 0
  end type

  interface tidepool_attribute
    module procedure of_text, of_texts, of_int32, of_int64, of_real32, of_real64, of_logical
  end interface

contains

  ! `value` is one or several texts, or numbers of 32 or 64 bits. It belongs to the run, unless `field` names one.
  type(tidepool_attribute) function of_text(name, value, field) result(attribute)
    character(*), intent(in) :: name, value
    character(*), intent(in), optional :: field
    attribute = of_texts(name, [value], field)
  end function

  type(tidepool_attribute) function of_texts(name, value, field) result(attribute)
    character(*), intent(in) :: name, value(:)
    character(*), intent(in), optional :: field
    integer(int64), allocatable :: words(:, :)
    integer :: i
    allocate (words(len(value)/8 + 1, size(value)))
    do i = 1, size(value)
      words(:, i) = transfer(trim(value(i))//repeat(c_null_char, 8*size(words, 1) - len_trim(value(i))), words)
    end do
    call begin(attribute, name, field)
    call set(attribute, text, reshape(words, [size(words)]))
    attribute%count = size(value)
    attribute%words_in_a_text = size(words, 1)
    if (size(value) == 0) attribute%problem = " must hold at least one text"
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
    integer(int64), pointer :: many(:)
    attribute%holds = holds
    attribute%count = size(words)
    if (size(words) <= own_words) then
      attribute%words(:size(words)) = words
    else
      allocate (many, source=words)
      attribute%many_words = c_loc(many(1))
    end if
  end subroutine

  ! The C interface takes an entry for each text.
  elemental integer function entries_of(attribute)
    type(tidepool_attribute), intent(in) :: attribute
    entries_of = merge(max(attribute%count, 1), 1, attribute%holds == text)
  end function

  type(c_attribute) function entry_of(attribute, number) result(described)
    type(tidepool_attribute), intent(in), target :: attribute
    integer, intent(in) :: number
    type(c_ptr) :: words
    words = attribute%many_words
    if (.not. c_associated(words)) words = c_loc(attribute%words)
    words = transfer(transfer(words, 0_c_intptr_t) + 8_c_intptr_t*(number - 1)*attribute%words_in_a_text, words)
    described%name = c_loc(attribute%name)
    if (attribute%holds == text) described%text = words
    if (attribute%holds == integers) described%integers = words
    if (attribute%holds == reals) described%reals = words
    described%count = attribute%count
  end function

  ! Sorts the attributes into `described`, which points into `given`, and gives each field and the run its own.
  ! `names` are those of `fields`. Changes `status` only to an error.
  subroutine describe_attributes(given, names, described, fields, declaration, status)
    type(tidepool_attribute), intent(in), target :: given(:)
    character(*), intent(in) :: names(:)
    type(c_attribute), allocatable, intent(out), target :: described(:)
    type(c_field), intent(inout) :: fields(:)
    type(c_declaration), intent(inout) :: declaration
    integer, intent(inout) :: status
    logical :: taken(size(given))
    integer :: i, next

    allocate (described(sum(entries_of(given))))
    next = 0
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
      integer :: j, k
      do j = 1, size(given)
        if (taken(j) .or. given(j)%field /= owner) cycle
        taken(j) = .true.
        do k = 1, entries_of(given(j))
          next = next + 1
          described(next) = entry_of(given(j), k)
          if (number == 0) first = c_loc(described(next))
          number = number + 1
        end do
      end do
    end subroutine

    subroutine refuse(attribute, problem)
      type(tidepool_attribute), intent(in) :: attribute
      character(*), intent(in) :: problem
      status = c_refuse(to_c("attribute '"//attribute%name(:index(attribute%name, c_null_char) - 1)//"': "//problem))
    end subroutine
  end subroutine

end module
