! A writer's whole step. <tidepool/steps.h> states what each call promises. Programs use the module `tidepool`.
module tidepool_steps
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, int64, real32, real64
  use tidepool_c
  use tidepool_blocks
  use tidepool_fields
  use tidepool_attributes
  implicit none
  private
  public :: begin_step

  ! Any call that fails to add to it abandons it.
  type, public :: tidepool_step
    type(c_step), private :: handle
  contains
    include "tidepool_step_bindings.inc"
    procedure, private :: put_text
    generic :: put => put_text
    procedure :: append => step_append
    procedure :: set_attributes => step_set_attributes
    procedure :: submit => step_submit
    procedure :: end => step_end
    procedure :: abandon => step_abandon
  end type

  type :: column
    type(tidepool_field) :: field
    integer :: dtype = 0, value_bytes = 0
    integer(int64) :: rows = 0, components = 1
    character(text_length) :: problem = ""
    integer(int8), allocatable :: bytes(:)
  end type

  ! The columns of one append. It holds copies, since an argument such as particles%x ends with its call.
  type, public :: tidepool_rows
    type(column), allocatable, private :: columns(:)
  contains
    include "tidepool_rows_bindings.inc"
  end type

contains

  integer function begin_step(sim, step, number, time, cycle) result(status)
    type(c_ptr), intent(in) :: sim
    type(tidepool_step), intent(out) :: step
    class(*), intent(in) :: number
    real(real64), intent(in), optional :: time
    class(*), intent(in), optional :: cycle
    integer(c_int64_t) :: wide_number
    integer(c_int64_t), allocatable :: wide_cycle
    status = 0
    call widen(number, wide_number, status)
    if (present(cycle)) then
      allocate (wide_cycle)
      call widen(cycle, wide_cycle, status)
    end if
    if (status == 0) status = c_step_begin(sim, wide_number, time, wide_cycle, step%handle)
  end function

  ! put(field, start, data) takes a box as a simulation's `put` does. The field has the shape of the box's level, and
  ! takes its type and components from the data. The attributes are the field's.
  include "tidepool_step_box.inc"

  ! put(name, value) takes a scalar. A column's data has a value for each row, or its components first, as in v(3, n).
  include "tidepool_step_values.inc"

  integer function put_text(step, name, value) result(status)
    class(tidepool_step), intent(in) :: step
    character(*), intent(in) :: name, value
    character(:, kind=c_char), allocatable, target :: text
    text = to_c(value)
    status = put_value(step, name, 0, c_array(text=c_loc(text)))
  end function

  integer function put_value(step, name, dtype, array, units) result(status)
    type(tidepool_step), intent(in) :: step
    character(*), intent(in) :: name
    integer, intent(in) :: dtype
    type(c_array), value :: array
    character(*), intent(in), optional :: units
    character(text_length + 1, kind=c_char), target :: c_name, c_units
    type(c_field), target :: field
    field = c_field(struct_size=c_sizeof(field), name=stored(name, c_name), dtype=dtype)
    if (present(units)) field%units = stored(units, c_units)
    array%struct_size = c_sizeof(array)
    array%field = c_loc(field)
    status = c_step_put(step%handle, array, seconds())
  end function

  integer function put_box(step, field, start, data, level, attributes, timeout, component_axis) result(status)
    type(tidepool_step), intent(in) :: step
    type(tidepool_field), intent(in), target :: field
    type(located), intent(in) :: start, data
    integer, intent(in), optional :: level, component_axis
    type(tidepool_attribute), intent(in), optional, target :: attributes(:)
    real, intent(in), optional :: timeout
    type(field_referents), target :: referents
    type(c_field), target :: described(1)
    type(c_attribute), allocatable, target :: notes(:)
    type(c_declaration) :: unused
    type(c_block) :: box
    type(c_array) :: array

    call set_box(start, data, component_axis, box, status)
    call describe_field(field, referents, described(1), status)
    if (present(attributes)) then
      call describe_attributes(attributes, [field_name(field)], notes, described, unused, status)
      described(1)%attribute_count = size(notes)
      if (size(notes) > 0) described(1)%attributes = c_loc(notes)
    end if
    if (is_refused(step, status)) return
    described(1)%dtype = data%dtype
    described(1)%components = int(box%components)
    array = c_array(struct_size=c_sizeof(array), field=c_loc(described), start=[box%start, box%more_start], &
      shape=[box%shape, box%more_shape], values=box%values, strides=[box%strides, box%more_strides], &
      component_stride=box%component_stride)
    if (present(level)) array%level = level
    status = c_step_put(step%handle, array, seconds(timeout))
  end function

  subroutine add_column(rows, data, value_bytes, field)
    type(tidepool_rows), intent(inout) :: rows
    type(located), intent(in) :: data
    integer, intent(in) :: value_bytes
    type(tidepool_field), intent(in) :: field
    type(column), allocatable :: longer(:)
    integer(int8), allocatable :: bytes(:)
    integer :: i

    if (.not. allocated(rows%columns)) allocate (rows%columns(0))
    allocate (longer(size(rows%columns) + 1))
    do i = 1, size(rows%columns)
      call move_alloc(rows%columns(i)%bytes, bytes)
      longer(i) = rows%columns(i)
      call move_alloc(bytes, longer(i)%bytes)
    end do
    associate (added => longer(size(longer)))
      added%field = field
      added%dtype = data%dtype
      added%value_bytes = value_bytes
      added%problem = list_problem(merge(1, data%rank, data%rank == 2), data%is_misplaced)
      if (added%problem == "") added%rows = data%extent(data%rank)
      if (data%rank == 2) added%components = data%extent(1)
      allocate (added%bytes(added%rows*added%components*value_bytes))
      if (size(added%bytes, kind=int64) > 0) call gather(data, value_bytes, added%bytes)
    end associate
    call move_alloc(longer, rows%columns)
  end subroutine

  ! It empties `rows`, whatever the outcome.
  integer function step_append(step, table, rows, timeout) result(status)
    class(tidepool_step), intent(in) :: step
    character(*), intent(in) :: table
    type(tidepool_rows), intent(inout) :: rows
    real, intent(in), optional :: timeout
    type(column), allocatable, target :: columns(:)
    type(field_referents), allocatable, target :: referents(:)
    type(c_field), allocatable, target :: fields(:)
    type(c_array), allocatable :: arrays(:)
    integer :: i

    call move_alloc(rows%columns, columns)
    if (.not. allocated(columns)) allocate (columns(0))
    allocate (referents(size(columns)), fields(size(columns)), arrays(size(columns)))
    status = 0
    do i = 1, size(columns)
      associate (given => columns(i), array => arrays(i))
        call describe_field(given%field, referents(i), fields(i), status)
        if (given%problem /= "") status = c_refuse(to_c("column '"//trim(field_name(given%field))//"'"//given%problem))
        fields(i)%dtype = given%dtype
        fields(i)%components = int(given%components)
        array = c_array(struct_size=c_sizeof(array), field=c_loc(fields(i)), component_stride=given%value_bytes)
        array%shape(1) = given%rows
        array%strides(1) = given%components*given%value_bytes
        if (size(given%bytes, kind=int64) > 0) array%values = c_loc(given%bytes)
      end associate
    end do
    if (is_refused(step, status)) return
    status = c_step_append(step%handle, to_c(table), arrays, size(arrays, kind=c_size_t), seconds(timeout))
  end function

  ! Of the run, from this step on.
  integer function step_set_attributes(step, attributes) result(status)
    class(tidepool_step), intent(in) :: step
    type(tidepool_attribute), intent(in), target :: attributes(:)
    type(c_attribute), allocatable, target :: notes(:)
    type(c_field) :: no_fields(0)
    type(c_declaration) :: run
    status = 0
    call describe_attributes(attributes, [character ::], notes, no_fields, run, status)
    if (.not. is_refused(step, status)) status = c_step_attributes(step%handle, run%attributes, run%attribute_count)
  end function

  integer function step_submit(step) result(status)
    class(tidepool_step), intent(in) :: step
    status = c_step_submit(step%handle)
  end function

  integer function step_end(step) result(status)
    class(tidepool_step), intent(in) :: step
    status = c_step_end(step%handle)
  end function

  integer function step_abandon(step) result(status)
    class(tidepool_step), intent(in) :: step
    status = c_step_abandon(step%handle, c_null_ptr)
  end function

  ! What this module refuses abandons the step, as what the library refuses does.
  logical function is_refused(step, status)
    type(tidepool_step), intent(in) :: step
    integer, intent(in) :: status
    integer :: ignored
    is_refused = status /= 0
    if (is_refused) ignored = c_step_abandon(step%handle, c_last_error())
  end function

end module
