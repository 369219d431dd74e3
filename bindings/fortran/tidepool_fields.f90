! The declaration of one field.
module tidepool_fields
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: real32, real64
  use tidepool_c
  implicit none
  private
  public :: tidepool_field, describe_field, field_name

  ! It has no allocatable components: gfortran 12 mishandles array sections in their constructors.
  type :: tidepool_field
    private
    type(c_field) :: numbers
    character(text_length) :: name = "", units = "", plugins = "", axes = "", problem = ""
    real(c_double) :: fill_value = 0, features_above = 0
    logical :: has_fill_value = .false., has_features = .false.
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
    type(word_list) :: plugins, axes
  end type

  interface tidepool_field
    module procedure new_field
  end interface

contains

  ! Give exactly one of the three errors, or `lossless`; integers need none. Sizes and real numbers may have 32 or 64 bits.
  ! `plugins` and `axes` hold names, separated by blanks. Mistakes are reported when the field is opened.
  type(tidepool_field) function new_field(name, shape, dtype, blocks, abs_error, rel_error, pointwise_error, &
      lossless, codec, every, fill_value, holes, units, origin, spacing, features_above, pictures, plugins, &
      components, static, axes) result(field)
    character(*), intent(in) :: name
    class(*), intent(in) :: shape(:)
    integer, intent(in) :: dtype, blocks
    class(*), intent(in), optional :: abs_error, rel_error, pointwise_error, fill_value, features_above
    class(*), intent(in), optional :: origin(:), spacing(:)
    logical, intent(in), optional :: lossless, holes, pictures, static
    integer, intent(in), optional :: codec, every, components
    character(*), intent(in), optional :: units, plugins, axes

    field%name = name
    field%has_fill_value = present(fill_value)
    field%has_features = present(features_above)
    if (present(units)) field%units = units
    if (present(plugins)) field%plugins = plugins
    if (present(axes)) field%axes = axes
    if (present(fill_value)) call set_fill_value(fill_value, field%fill_value, field%problem)
    if (present(features_above)) call set_real(features_above, field%features_above, field%problem)
    associate (numbers => field%numbers, problem => field%problem, dimensions => size(shape))
      numbers = c_field(struct_size=c_sizeof(field%numbers), dtype=dtype, dimensions=dimensions, blocks=blocks)
      if (present(abs_error)) call set_real(abs_error, numbers%abs_error, problem)
      if (present(rel_error)) call set_real(rel_error, numbers%rel_error, problem)
      if (present(pointwise_error)) call set_real(pointwise_error, numbers%pointwise_error, problem)
      if (present(lossless)) numbers%lossless = merge(1, 0, lossless)
      if (present(holes)) numbers%holes = merge(1, 0, holes)
      if (present(pictures)) numbers%pictures = merge(1, 0, pictures)
      if (present(static)) numbers%is_static = merge(1, 0, static)
      if (present(components)) numbers%components = components
      if (present(codec)) numbers%codec = codec
      if (present(every)) numbers%every = every
      if (dimensions > 3) return  ! The library refuses it.
      if (.not. reversed_integers(shape, numbers%shape)) problem = "its shape must hold integers of 32 or 64 bits"
      if (present(origin)) call set_reversed(origin, numbers%origin(:dimensions), problem)
      if (present(spacing)) call set_reversed(spacing, numbers%spacing(:dimensions), problem)
    end associate
  end function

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

  subroutine set_reversed(given, numbers, problem)
    class(*), intent(in) :: given(:)
    real(c_double), intent(inout) :: numbers(:)
    character(*), intent(inout) :: problem
    if (size(given) == size(numbers)) then
      select type (given)
      type is (real(real32))
        numbers(size(given):1:-1) = given
        return
      type is (real(real64))
        numbers(size(given):1:-1) = given
        return
      end select
    end if
    problem = "origin and spacing need one real of 32 or 64 bits for each axis"
  end subroutine

  ! `described` points into `field` and `referents`. Changes `status` only to an error.
  subroutine describe_field(field, referents, described, status)
    type(tidepool_field), intent(in), target :: field
    type(field_referents), intent(out), target :: referents
    type(c_field), intent(out) :: described
    integer, intent(inout) :: status
    described = field%numbers
    described%name = stored(field%name, referents%name)
    described%units = stored(field%units, referents%units)
    call split(field%plugins, referents%plugins)
    described%plugins = c_loc(referents%plugins%words)
    call split(field%axes, referents%axes)
    if (referents%axes%count == described%dimensions .and. described%dimensions <= 3) then
      described%axes(described%dimensions:1:-1) = referents%axes%words(:described%dimensions)
    else if (referents%axes%count > 0) then
      status = c_refuse(to_c("field '"//trim(field%name)//"': axes needs one name for each of 1 to 3 axes"))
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
