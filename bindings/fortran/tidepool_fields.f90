! The declaration of one field.
module tidepool_fields
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  use tidepool_c
  use tidepool_blocks
  implicit none
  private
  public :: tidepool_field, tidepool_derived, describe_field, field_name

  integer, parameter :: expression_length = 1023  ! Above the library's limit.

  ! It has no allocatable components: gfortran 12 mishandles array sections in their constructors.
  type :: tidepool_field
    private
    type(c_field) :: numbers
    character(text_length) :: name = "", units = "", plugins = "", axes = "", problem = ""
    real(c_double) :: fill_value = 0, features_above = 0
    logical :: has_fill_value = .false., has_features = .false., is_derived = .false.
    character(expression_length) :: expression = ""
  end type

  type :: word_list
    character(text_length + 1, kind=c_char) :: letters
    type(c_ptr) :: words(text_length)  ! They end with a null.
    integer :: count
  end type

  ! What a c_field points to.
  type, public :: field_referents
    private
    character(text_length + 1, kind=c_char) :: name, units
    character(expression_length + 1, kind=c_char) :: expression
    type(word_list) :: plugins, axes
  end type

  ! One for each kind of shape, origin and spacing. Only one kind of each can be optional.
  interface tidepool_field
    module procedure field_32_32_32, field_32_32_64, field_32_64_32, field_32_64_64
    module procedure field_64_32_32, field_64_32_64, field_64_64_32, field_64_64_64
  end interface

contains

  ! Give exactly one of the three errors, or `lossless`; integers and logicals need none.
  ! Sizes and real numbers may have 32 or 64 bits.
  ! `plugins` and `axes` hold names, separated by blanks. Mistakes are reported when the field is opened.
  include "tidepool_field.inc"

  ! A field that the pool computes from each step. With none of the three errors, it is lossless.
  type(tidepool_field) function tidepool_derived(name, expression, abs_error, rel_error, pointwise_error, codec, &
      units, features_above, pictures, plugins, mean_over, variance_over, min_over, max_over, drop_snapshots, &
      store) result(field)
    character(*), intent(in) :: name, expression
    class(*), intent(in), optional :: abs_error, rel_error, pointwise_error, features_above
    integer, intent(in), optional :: codec, mean_over, variance_over, min_over, max_over
    character(*), intent(in), optional :: units, plugins
    logical, intent(in), optional :: pictures, drop_snapshots, store
    integer(int32) :: one(1)
    one = 1
    field = tidepool_field(name, one, abs_error=abs_error, rel_error=rel_error, pointwise_error=pointwise_error, &
      codec=codec, units=units, features_above=features_above, pictures=pictures, plugins=plugins, &
      mean_over=mean_over, variance_over=variance_over, min_over=min_over, max_over=max_over, &
      drop_snapshots=drop_snapshots)
    field%numbers%dimensions = 0
    field%is_derived = .true.
    field%expression = expression
    if (len_trim(expression) > expression_length) field%problem = "its expression is too long"
    if (present(store)) field%numbers%analyses_only = merge(0, 1, store)
  end function

  subroutine set_shape(given, numbers, problem)
    type(located), intent(in) :: given
    type(c_field), intent(inout) :: numbers
    character(*), intent(inout) :: problem
    integer(int64), allocatable :: cells(:)
    character(:), allocatable :: fault
    call read_list(given, cells, fault)
    if (fault /= "") problem = "shape"//fault
    numbers%dimensions = size(cells)
    call set_reversed(cells, numbers%shape, numbers%more_shape)
  end subroutine

  subroutine set_along_axes(given, what, axes, bits, problem)
    logical, intent(in) :: given(..)
    character(*), intent(in) :: what
    integer(c_int32_t), intent(in) :: axes
    integer(c_int32_t), intent(inout) :: bits
    character(*), intent(inout) :: problem
    character(:), allocatable :: fault
    fault = list_problem(max(rank(given), 1), points_to_component(given, storage_size(given)/8))
    if (rank(given) == 1 .and. size(given) /= axes) fault = " needs one logical, or one for each axis"
    if (fault /= "") problem = what//fault
    select rank (given)
    rank (0)
      bits = merge(-1, 0, given)
    rank (1)
      if (fault == "") call set_bits(given)
    end select
  contains
    subroutine set_bits(flags)
      logical, intent(in) :: flags(:)
      integer :: axis
      do axis = 1, size(flags)
        bits = ior(shiftl(bits, 1), int(merge(1, 0, flags(axis)), kind(bits)))
      end do
    end subroutine
  end subroutine

  elemental character(text_length) function field_name(field)
    type(tidepool_field), intent(in) :: field
    field_name = field%name
  end function

  subroutine set_fill_value(given, number, problem)
    class(*), intent(in) :: given
    real(c_double), intent(inout) :: number
    character(*), intent(inout) :: problem
    select type (given)
    type is (integer(c_int8_t))
      number = given
    type is (integer(c_int16_t))
      number = given
    type is (integer(c_int32_t))
      number = given
    type is (integer(c_int64_t))
      number = real(given, c_double)
    class default
      call set_real(given, number, problem)
    end select
  end subroutine

  subroutine set_real(given, number, problem)
    class(*), intent(in) :: given
    real(c_double), intent(inout) :: number
    character(*), intent(inout) :: problem
    select type (given)
    type is (real(real32))
      number = given
    type is (real(real64))
      number = given
    class default
      problem = "errors and features_above must be reals of 32 or 64 bits, and fill_value a number"
    end select
  end subroutine

  subroutine set_for_axes(given, what, first, more, axes, problem)
    type(located), intent(in) :: given
    character(*), intent(in) :: what
    real(c_double), intent(inout) :: first(3), more(2)
    integer, intent(in) :: axes
    character(*), intent(inout) :: problem
    real(real64), allocatable :: list(:)
    character(:), allocatable :: fault
    call read_list(given, list, fault)
    if (fault /= "") then
      problem = what//fault
    else if (size(list) /= axes) then
      problem = "origin and spacing need one real for each axis"
    else
      call set_reversed(list, first, more)
    end if
  end subroutine

  ! `described` points into `field` and `referents`. Changes `status` only to an error.
  subroutine describe_field(field, referents, described, status)
    type(tidepool_field), intent(in), target :: field
    type(field_referents), intent(out), target :: referents
    type(c_field), intent(out) :: described
    integer, intent(inout) :: status
    type(c_ptr) :: names(most_axes)
    described = field%numbers
    described%name = stored(field%name, referents%name)
    described%units = stored(field%units, referents%units)
    call split(field%plugins, referents%plugins)
    described%plugins = c_loc(referents%plugins%words)
    call split(field%axes, referents%axes)
    if (referents%axes%count == described%dimensions .and. described%dimensions <= most_axes) then
      names = c_null_ptr
      names(described%dimensions:1:-1) = referents%axes%words(:described%dimensions)
      described%axes = names(:3)
      described%more_axes = names(4:)
    else if (referents%axes%count > 0) then
      status = c_refuse(to_c("field '"//trim(field%name)//"': axes needs one name for each of 1 to 5 axes"))
    end if
    if (field%is_derived) then
      referents%expression = to_c(field%expression)
      described%expression = c_loc(referents%expression)
    end if
    if (field%has_fill_value) described%fill_value = c_loc(field%fill_value)
    if (field%has_features) described%features_above = c_loc(field%features_above)
    if (field%problem /= "") status = c_refuse(to_c("field '"//trim(field%name)//"': "//field%problem))
  end subroutine

  subroutine split(names, list)
    character(text_length), intent(in) :: names
    type(word_list), intent(out), target :: list
    integer :: i
    logical :: in_name

    list%words = c_null_ptr
    list%letters = repeat(c_null_char, text_length + 1)
    list%count = 0
    in_name = .false.
    do i = 1, len_trim(names)
      if (names(i:i) /= " ") then
        list%letters(i:i) = names(i:i)
        if (.not. in_name) then
          list%count = list%count + 1
          list%words(list%count) = c_loc(list%letters(i:i))
        end if
      end if
      in_name = names(i:i) /= " "
    end do
  end subroutine

end module
