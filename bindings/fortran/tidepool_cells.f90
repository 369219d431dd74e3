! Reads a field's cells into a Fortran array or section, and attributes.
module tidepool_cells
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int8, int64
  use tidepool_c
  use tidepool_blocks
  use tidepool_results_c
  implicit none
  private
  public :: level_or_coarsest, read_attribute, read_cells, read_series, shape_of, take_steps

contains

  ! In Fortran's order.
  integer function shape_of(step, field, figures, lengths) result(status)
    type(c_ptr), intent(in) :: step
    character(*), intent(in) :: field
    type(c_figures), intent(out) :: figures
    integer(int64), allocatable, intent(out) :: lengths(:)
    integer(c_int64_t) :: padded(most_axes)
    status = r_step_field(step, to_c(field), figures)
    if (status == 0) status = r_step_shape(step, to_c(field), padded)
    if (status == 0) lengths = padded(figures%dimensions:1:-1)
  end function

  ! `bytes` is the size of one of the array's elements.
  integer function read_cells(step, field, array, bytes, has_start, start, stride, threads) result(status)
    type(c_ptr), intent(in) :: step
    character(*), intent(in) :: field
    type(located), intent(in) :: array, start
    integer, intent(in) :: bytes
    logical, intent(in) :: has_start
    integer, intent(in), optional, target :: stride(..)
    integer, intent(in), optional :: threads
    type(c_figures) :: figures
    integer(int64), allocatable :: lengths(:), first(:), gaps(:), cells(:)
    integer(int8), allocatable, target :: packed(:, :)
    character(:), allocatable :: problem
    integer(c_size_t) :: size_bytes
    type(c_ptr) :: place
    integer :: axes, most_threads

    status = shape_of(step, field, figures, lengths)
    if (status /= 0) return
    axes = size(lengths)
    problem = ""
    first = spread(1_int64, 1, axes)
    gaps = first
    if (has_start) call take_list(start, "start", first, problem)
    if (present(stride)) call take_list(locate(stride), "stride", gaps, problem)
    call take_shape(array, figures, cells, problem)
    if (problem == "" .and. .not. has_start) then
      if (any(cells /= (lengths + gaps - 1)/gaps)) problem = "the array has another shape: give `start` to read a part"
    end if
    status = refuse_if_any(field, problem)
    if (status /= 0) return

    most_threads = 0
    if (present(threads)) most_threads = max(threads, 0)
    call find_room(array, bytes, packed, place, size_bytes)
    status = r_step_read(step, to_c(field), first(axes:1:-1) - 1, cells(axes:1:-1), gaps(axes:1:-1), place, size_bytes, &
                         int(most_threads, c_int32_t))
    if (status == 0 .and. allocated(packed)) call scatter(packed, array, bytes)
  end function

  integer(c_int32_t) function level_or_coarsest(level)
    integer, intent(in), optional :: level
    level_or_coarsest = -1
    if (present(level)) level_or_coarsest = int(level, c_int32_t)
  end function

  integer function take_steps(field, list, numbers) result(status)
    character(*), intent(in) :: field
    type(located), intent(in) :: list
    integer(int64), allocatable, intent(out) :: numbers(:)
    character(:), allocatable :: fault
    call read_list(list, numbers, fault)
    status = 0
    if (fault /= "") status = refuse_if_any(field, "steps"//fault)
  end function

  integer function read_series(run, field, steps, array, bytes, start, stride, level) result(status)
    type(c_ptr), intent(in) :: run
    character(*), intent(in) :: field
    integer(int64), intent(in) :: steps(:)
    type(located), intent(in) :: array
    integer, intent(in) :: bytes
    type(located), intent(in) :: start
    integer, intent(in), optional, target :: stride(..)
    integer, intent(in), optional :: level
    type(c_sample) :: last
    type(c_cells) :: cells
    type(located) :: one_step
    integer(int64), allocatable :: first(:), gaps(:), lengths(:)
    integer(int8), allocatable, target :: packed(:, :)
    character(:), allocatable :: problem
    integer(c_size_t) :: size_bytes
    type(c_ptr) :: place
    integer :: axes

    status = 0
    if (size(steps) == 0) return
    status = r_run_last_sample(run, to_c(field), level_or_coarsest(level), steps, size(steps, kind=c_size_t), last)
    if (status /= 0) return
    axes = last%dimensions
    problem = ""
    first = spread(1_int64, 1, axes)
    gaps = first
    call take_list(start, "start", first, problem)
    if (present(stride)) call take_list(locate(stride), "stride", gaps, problem)
    one_step = array
    one_step%rank = max(array%rank - 1, 0)
    one_step%extent(one_step%rank + 1:) = 1
    call take_shape(one_step, c_figures(axes, 1, last%dtype, last%components, 0, 0, 0, 0, 0), lengths, problem)
    if (array%rank > size(array%extent)) then
      problem = "the array has too many dimensions"
    else if (array%extent(one_step%rank + 1) /= size(steps)) then
      problem = "the array's last dimension must be the steps"
    end if
    status = refuse_if_any(field, problem)
    if (status /= 0) return

    cells = c_cells(last%dtype, axes)
    cells%start(:axes) = first(axes:1:-1) - 1
    cells%count(:axes) = lengths(axes:1:-1)
    cells%stride(:axes) = gaps(axes:1:-1)
    call find_room(array, bytes, packed, place, size_bytes)
    status = r_run_series(run, to_c(field), level_or_coarsest(level), steps, size(steps, kind=c_size_t), cells, place, &
                          size_bytes, c_null_ptr)
    if (status == 0 .and. allocated(packed)) call scatter(packed, array, bytes)
  end function

  integer function refuse_if_any(field, problem) result(status)
    character(*), intent(in) :: field, problem
    status = 0
    if (problem /= "") status = c_refuse(to_c("field '"//trim(field)//"': "//problem))
  end function

  ! Where the library is to put the array's values: in the array itself, or else in `packed`.
  subroutine find_room(array, bytes, packed, place, size_bytes)
    type(located), intent(in) :: array
    integer, intent(in) :: bytes
    integer(int8), allocatable, intent(out), target :: packed(:, :)
    type(c_ptr), intent(out) :: place
    integer(c_size_t), intent(out) :: size_bytes
    integer :: stored_bytes
    stored_bytes = merge(1, bytes, array%dtype == TIDEPOOL_BOOL)
    size_bytes = product(array%extent)*stored_bytes
    place = array%places(0)
    if (size_bytes == 0 .or. (stored_bytes == bytes .and. is_packed(array, bytes))) return
    allocate (packed(stored_bytes, product(array%extent)))
    place = c_loc(packed)
  end subroutine

  subroutine take_list(list, what, numbers, problem)
    type(located), intent(in) :: list
    character(*), intent(in) :: what
    integer(int64), intent(inout) :: numbers(:)
    character(:), allocatable, intent(inout) :: problem
    integer(int64), allocatable :: given(:)
    character(:), allocatable :: fault
    call read_list(list, given, fault)
    if (fault /= "") then
      problem = what//fault
    else if (size(given) /= size(numbers) .or. any(given < 1)) then
      problem = what//" needs one number from 1 on for each axis"
    else
      numbers = given
    end if
  end subroutine

  ! Components are the array's first dimension. Along the last axes, for which it may have none, it takes one cell.
  subroutine take_shape(array, figures, cells, problem)
    type(located), intent(in) :: array
    type(c_figures), intent(in) :: figures
    integer(int64), allocatable, intent(out) :: cells(:)
    character(:), allocatable, intent(inout) :: problem
    integer, parameter :: signed(*) = [TIDEPOOL_INT8, TIDEPOOL_INT16, TIDEPOOL_INT32, TIDEPOOL_INT64]
    integer :: skipped
    skipped = merge(1, 0, figures%components > 1)
    cells = array%extent(skipped + 1:skipped + figures%dimensions)
    if (array%rank > skipped + figures%dimensions) problem = "the array has too many dimensions"
    if (skipped == 1 .and. array%extent(1) /= figures%components) problem = "the array's first dimension must be the components"
    ! An unsigned type's number follows that of the signed one.
    if (array%dtype /= figures%dtype - count(figures%dtype == signed + 1)) problem = "the array has another type"
    if (array%is_misplaced) problem = "the array"//list_problem(1, .true.)
  end subroutine

  ! An element that is longer than a value, as a default logical is, ends with zeros.
  subroutine scatter(values, array, bytes)
    integer(int8), intent(in) :: values(:, :)
    type(located), intent(in) :: array
    integer, intent(in) :: bytes
    integer(c_intptr_t) :: addresses(0:most_axes + 1), row
    integer(int8), pointer :: element(:)
    integer(int64) :: done, rest, i
    integer :: axis
    addresses = transfer(array%places, addresses)
    do done = 0, size(values, 2, int64) - 1, array%extent(1)
      row = addresses(0)
      rest = done
      do axis = 2, array%rank
        rest = rest/array%extent(axis - 1)
        row = row + mod(rest, array%extent(axis))*(addresses(axis) - addresses(0))
      end do
      do i = 1, array%extent(1)
        call c_f_pointer(transfer(row + (i - 1)*(addresses(1) - addresses(0)), c_null_ptr), element, [bytes])
        element(:size(values, 1)) = values(:, done + i)
        element(size(values, 1) + 1:) = 0
      end do
    end do
  end subroutine

  ! Into whichever of the last three is present. Integers may be read as reals.
  integer function read_attribute(step, name, field, text, integers, reals) result(status)
    type(c_ptr), intent(in) :: step
    character(*), intent(in) :: name
    character(*), intent(in), optional :: field
    character(:), allocatable, intent(inout), optional :: text
    integer(int64), allocatable, intent(inout), optional :: integers(:)
    real(c_double), allocatable, intent(inout), optional :: reals(:)
    character(:), allocatable :: owner
    type(c_attribute), pointer :: entries(:)
    integer(c_int64_t), pointer :: whole(:)
    real(c_double), pointer :: floating(:)
    type(c_ptr) :: list
    integer(c_size_t) :: count, n

    owner = ""
    if (present(field)) owner = field
    status = r_step_attribute(step, to_c(owner), to_c(name), list, count)
    if (status /= 0) return
    call c_f_pointer(list, entries, [count])
    if (present(text) .and. c_associated(entries(1)%text)) then
      text = from_c(entries(1)%text)
      do n = 2, count
        text = text//new_line("a")//from_c(entries(n)%text)
      end do
    else if (.not. present(text) .and. c_associated(entries(1)%integers)) then
      call c_f_pointer(entries(1)%integers, whole, [entries(1)%count])
      if (present(integers)) integers = whole
      if (present(reals)) reals = real(whole, c_double)
    else if (present(reals) .and. c_associated(entries(1)%reals)) then
      call c_f_pointer(entries(1)%reals, floating, [entries(1)%count])
      reals = floating
    else
      status = c_refuse(to_c("attribute '"//trim(name)//"' has another type"))
    end if
    call r_free(list)
  end function

end module
