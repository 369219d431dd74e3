! Reading results from Fortran 2018. <tidepool/results.h> states what each call promises.
!
! Shapes and starts are in Fortran's order, with starts from 1, as the module `tidepool` takes them. That module has
! the statuses, the types' numbers and tidepool_last_error(). Close what you open: each stays valid by itself.
module tidepool_results
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, int64, real32, real64
  use tidepool_c
  use tidepool_blocks
  use tidepool_cells
  use tidepool_results_c
  implicit none
  private

  integer, parameter, public :: TIDEPOOL_NAME_LENGTH = 80
  integer, parameter, public :: TIDEPOOL_RUN_OPEN = 0, TIDEPOOL_RUN_IDLE = 1, TIDEPOOL_RUN_FINISHED = 2, TIDEPOOL_RUN_CLOSED = 3
  integer, parameter, public :: TIDEPOOL_KIND_BOXES = 0, TIDEPOOL_KIND_ROWS = 1, TIDEPOOL_KIND_SCALAR = 2, TIDEPOOL_KIND_TEXT = 3

  type, public :: tidepool_field_info
    integer :: kind = 0, dtype = 0, components = 0
    integer(int64), allocatable :: shape(:)
    integer, allocatable :: levels(:)
    integer(int64) :: count = 0
    real(real64) :: min = 0, max = 0, mean = 0, variance = 0
  end type

  ! A field in one step of a series. `time` is NaN if the step has none.
  type, public :: tidepool_sample
    integer(int64) :: step = 0
    real(real64) :: time = 0
    logical :: has_field = .false.
    integer(int64) :: count = 0
    real(real64) :: min = 0, max = 0, mean = 0, variance = 0
  end type

  type, public :: tidepool_results_step
    type(c_ptr), private :: handle = c_null_ptr
    integer(int64) :: number = 0
  contains
    include "tidepool_read_bindings.inc"
    procedure :: fields => step_fields, info => step_info, level => step_level, boxes => step_boxes
    procedure :: text => step_text, quantile => step_quantile, time => step_time, cycle => step_cycle
    procedure :: json => step_json, close => step_close
    procedure, private :: attribute_text, attribute_integers, attribute_reals
    generic :: attribute => attribute_text, attribute_integers, attribute_reals
  end type

  type, public :: tidepool_results_run
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: steps => run_steps, step => run_step, wait => run_wait, state => run_state
    include "tidepool_series_bindings.inc"
    procedure :: summary => run_summary, summaries_json => run_summaries_json
    procedure :: statistics => run_statistics, json => run_json, close => run_close
  end type

  type, public :: tidepool_store
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: open => store_open, simulations => store_simulations, runs => store_runs, run => store_run
    procedure :: timeline_source => store_timeline_source, wait => store_wait, close => store_close
  end type

contains

  integer function store_open(store, location) result(status)
    class(tidepool_store), intent(out) :: store
    character(*), intent(in) :: location
    status = r_open(to_c(location), store%handle)
  end function

  integer function store_simulations(store, names) result(status)
    class(tidepool_store), intent(in) :: store
    character(TIDEPOOL_NAME_LENGTH), allocatable, intent(out) :: names(:)
    type(c_ptr) :: list
    integer(c_size_t) :: count
    status = r_simulations(store%handle, list, count)
    if (status == 0) call take_names(list, count, names)
  end function

  integer function store_runs(store, simulation, names) result(status)
    class(tidepool_store), intent(in) :: store
    character(*), intent(in) :: simulation
    character(TIDEPOOL_NAME_LENGTH), allocatable, intent(out) :: names(:)
    type(c_ptr) :: list
    integer(c_size_t) :: count
    status = r_runs(store%handle, to_c(simulation), list, count)
    if (status == 0) call take_names(list, count, names)
  end function

  ! The newest run, or the one named.
  integer function store_run(store, opened, simulation, run) result(status)
    class(tidepool_store), intent(in) :: store
    type(tidepool_results_run), intent(out) :: opened
    character(*), intent(in) :: simulation
    character(*), intent(in), optional :: run
    character(text_length + 1, kind=c_char), target :: letters
    type(c_ptr) :: name
    name = c_null_ptr
    if (present(run)) name = stored(run, letters)
    status = r_run_open(store%handle, to_c(simulation), name, opened%handle)
  end function

  ! The run of this process's job, once it is there. Without `timeout` it waits for ever.
  integer function store_wait(store, opened, simulation, timeout) result(status)
    class(tidepool_store), intent(in) :: store
    type(tidepool_results_run), intent(out) :: opened
    character(*), intent(in) :: simulation
    real, intent(in), optional :: timeout
    integer, parameter :: timed_out = 8
    real, parameter :: longest = 1e6
    real :: left
    left = huge(left)
    if (present(timeout)) left = merge(timeout, left, timeout >= 0)
    do
      status = r_wait(store%handle, to_c(simulation), int(1000*min(left, longest), c_int32_t), opened%handle)
      left = left - longest
      if (status /= timed_out .or. left <= 0) exit
    end do
  end function

  ! A step's number is an integer of 32 or 64 bits, here and below.
  integer function store_timeline_source(store, opened, simulation, number) result(status)
    class(tidepool_store), intent(in) :: store
    type(tidepool_results_run), intent(out) :: opened
    character(*), intent(in) :: simulation
    class(*), intent(in) :: number
    integer(int64) :: wide
    status = 0
    call widen(number, wide, status)
    if (status == 0) status = r_timeline_source(store%handle, to_c(simulation), wide, opened%handle)
  end function

  subroutine store_close(store)
    class(tidepool_store), intent(inout) :: store
    call r_close(store%handle)
    store%handle = c_null_ptr
  end subroutine

  integer function run_steps(run, numbers) result(status)
    class(tidepool_results_run), intent(in) :: run
    integer(int64), allocatable, intent(out) :: numbers(:)
    integer(c_int64_t), pointer :: given(:)
    type(c_ptr) :: list
    integer(c_size_t) :: count
    status = r_run_steps(run%handle, list, count)
    if (status /= 0) return
    call c_f_pointer(list, given, [count])
    numbers = given
    call r_free(list)
  end function

  integer function run_step(run, step, number) result(status)
    class(tidepool_results_run), intent(in) :: run
    type(tidepool_results_step), intent(out) :: step
    class(*), intent(in) :: number
    status = 0
    call widen(number, step%number, status)
    if (status == 0) status = r_step_open(run%handle, step%number, step%handle)
  end function

  ! Opens the step, or its summary if the pool has dropped it. That has no values.
  integer function run_summary(run, step, number) result(status)
    class(tidepool_results_run), intent(in) :: run
    type(tidepool_results_step), intent(out) :: step
    class(*), intent(in) :: number
    status = 0
    call widen(number, step%number, status)
    if (status == 0) status = r_summary_open(run%handle, step%number, step%handle)
  end function

  ! A field's figures in every step, dropped ones too.
  integer function run_summaries_json(run, field, text) result(status)
    class(tidepool_results_run), intent(in) :: run
    character(*), intent(in) :: field
    character(:), allocatable, intent(out) :: text
    type(c_ptr) :: given
    status = r_run_summaries_json(run%handle, to_c(field), given)
    if (status == 0) call take_text(given, text)
  end function

  ! Opens the first published step whose number is at least `from`. Without `timeout` it waits until the run ends.
  ! A step before it that has expired or been deleted is an error, unless `skip_deleted` is true.
  integer function run_wait(run, step, from, timeout, skip_deleted) result(status)
    class(tidepool_results_run), intent(in) :: run
    type(tidepool_results_step), intent(out) :: step
    class(*), intent(in) :: from
    real, intent(in), optional :: timeout
    logical, intent(in), optional :: skip_deleted
    integer, parameter :: not_found = 5, timed_out = 8
    type(c_ptr) :: waited
    logical :: skips
    real, parameter :: longest = 1e6
    integer(int64) :: lowest, found, gone
    real :: left
    left = huge(left)
    if (present(timeout)) left = merge(timeout, left, timeout >= 0)
    status = 0
    call widen(from, lowest, status)
    if (status /= 0) return
    skips = .false.
    if (present(skip_deleted)) skips = skip_deleted
    waited = run%handle
    if (skips) status = r_run_skip_deleted(run%handle, waited)
    if (status /= 0) return
    gone = huge(gone)
    do
      status = r_run_wait(waited, lowest, int(1000*min(left, longest), c_int32_t), found)
      if (status == 0) then
        status = run%step(step, found)
        ! It may have gone between being seen and being opened.
        if (status /= not_found .or. found == gone) exit
        gone = found
      else
        left = left - longest
        if (status /= timed_out .or. left <= 0) exit
      end if
    end do
    if (skips) call r_run_close(waited)
  end function

  ! `values` is as for a step's `read` with `start`, and has one more dimension, its last, for the steps.
  include "tidepool_series.inc"

  integer function run_statistics(run, field, steps, samples, level) result(status)
    class(tidepool_results_run), intent(in) :: run
    character(*), intent(in) :: field
    integer(int64), intent(in), target :: steps(..)
    type(tidepool_sample), allocatable, intent(out) :: samples(:)
    integer, intent(in), optional :: level
    type(c_sample), allocatable :: found(:)
    integer(int64), allocatable :: numbers(:)
    integer :: n
    status = take_steps(field, locate(steps), numbers)
    if (status /= 0) return
    allocate (found(size(numbers)))
    status = r_run_statistics(run%handle, to_c(field), level_or_coarsest(level), numbers, size(numbers, kind=c_size_t), found)
    if (status /= 0) return
    samples = [(tidepool_sample(found(n)%step, found(n)%time, found(n)%dimensions > 0, found(n)%count, found(n)%min, &
                                found(n)%max, found(n)%mean, found(n)%variance), n=1, size(found))]
  end function

  integer function run_state(run, state) result(status)
    class(tidepool_results_run), intent(in) :: run
    integer, intent(out) :: state
    integer(c_int) :: found
    status = r_run_state(run%handle, found)
    if (status == 0) state = found
  end function

  integer function run_json(run, text) result(status)
    class(tidepool_results_run), intent(in) :: run
    character(:), allocatable, intent(out) :: text
    type(c_ptr) :: given
    status = r_run_json(run%handle, given)
    if (status == 0) call take_text(given, text)
  end function

  subroutine run_close(run)
    class(tidepool_results_run), intent(inout) :: run
    call r_run_close(run%handle)
    run%handle = c_null_ptr
  end subroutine

  ! `values` is a scalar, an array or a section of the field's type, with any components as its first dimension.
  ! It takes the whole field, or with `start` as many cells as it has.
  include "tidepool_read.inc"

  integer function step_fields(step, names) result(status)
    class(tidepool_results_step), intent(in) :: step
    character(TIDEPOOL_NAME_LENGTH), allocatable, intent(out) :: names(:)
    type(c_ptr) :: list
    integer(c_size_t) :: count
    status = r_step_fields(step%handle, list, count)
    if (status == 0) call take_names(list, count, names)
  end function

  integer function step_info(step, field, info) result(status)
    class(tidepool_results_step), intent(in) :: step
    character(*), intent(in) :: field
    type(tidepool_field_info), intent(out) :: info
    type(c_figures) :: figures
    integer(c_int) :: found_kind
    integer(c_int32_t), pointer :: levels(:)
    type(c_ptr) :: list
    integer(c_size_t) :: count
    status = shape_of(step%handle, field, figures, info%shape)
    if (status == 0) status = r_step_kind(step%handle, to_c(field), found_kind)
    if (status == 0) info%kind = found_kind
    if (status == 0) status = r_step_levels(step%handle, to_c(field), list, count)
    if (status /= 0) return
    call c_f_pointer(list, levels, [count])
    info%levels = levels
    call r_free(list)
    info%dtype = figures%dtype
    info%components = figures%components
    info%count = figures%count
    info%min = figures%min
    info%max = figures%max
    info%mean = figures%mean
    info%variance = figures%variance
  end function

  ! Opens the same step on one level.
  integer function step_level(step, opened, level) result(status)
    class(tidepool_results_step), intent(in) :: step
    type(tidepool_results_step), intent(out) :: opened
    integer, intent(in) :: level
    opened%number = step%number
    status = r_step_level(step%handle, int(level, c_int32_t), opened%handle)
  end function

  ! Box n starts at starts(:, n), and has the shape shapes(:, n).
  integer function step_boxes(step, field, starts, shapes) result(status)
    class(tidepool_results_step), intent(in) :: step
    character(*), intent(in) :: field
    integer(int64), allocatable, intent(out) :: starts(:, :), shapes(:, :)
    type(c_figures) :: figures
    type(c_box), pointer :: boxes(:)
    type(c_ptr) :: list
    integer(c_size_t) :: count, n
    status = r_step_field(step%handle, to_c(field), figures)
    if (status == 0) status = r_step_boxes(step%handle, to_c(field), list, count)
    if (status /= 0) return
    call c_f_pointer(list, boxes, [count])
    allocate (starts(figures%dimensions, count), shapes(figures%dimensions, count))
    do n = 1, count
      starts(:, n) = boxes(n)%start(figures%dimensions:1:-1) + 1
      shapes(:, n) = boxes(n)%shape(figures%dimensions:1:-1)
    end do
    call r_free(list)
  end function

  integer function step_text(step, field, text) result(status)
    class(tidepool_results_step), intent(in) :: step
    character(*), intent(in) :: field
    character(:), allocatable, intent(out) :: text
    type(c_ptr) :: given
    status = r_step_text(step%handle, to_c(field), given)
    if (status == 0) call take_text(given, text)
  end function

  integer function step_quantile(step, field, probability, estimate) result(status)
    class(tidepool_results_step), intent(in) :: step
    character(*), intent(in) :: field
    real(real64), intent(in) :: probability
    real(real64), intent(out) :: estimate
    status = r_step_quantile(step%handle, to_c(field), probability, estimate)
  end function

  integer function step_time(step, time) result(status)
    class(tidepool_results_step), intent(in) :: step
    real(real64), intent(out) :: time
    status = r_step_time(step%handle, time)
  end function

  integer function step_cycle(step, cycle) result(status)
    class(tidepool_results_step), intent(in) :: step
    integer(int64), intent(out) :: cycle
    status = r_step_cycle(step%handle, cycle)
  end function

  ! An attribute is the run's, unless `field` names one. The texts of a list are joined by new lines.
  integer function attribute_text(step, name, value, field) result(status)
    class(tidepool_results_step), intent(in) :: step
    character(*), intent(in) :: name
    character(:), allocatable, intent(out) :: value
    character(*), intent(in), optional :: field
    status = read_attribute(step%handle, name, field, text=value)
  end function

  integer function attribute_integers(step, name, value, field) result(status)
    class(tidepool_results_step), intent(in) :: step
    character(*), intent(in) :: name
    integer(int64), allocatable, intent(out) :: value(:)
    character(*), intent(in), optional :: field
    status = read_attribute(step%handle, name, field, integers=value)
  end function

  integer function attribute_reals(step, name, value, field) result(status)
    class(tidepool_results_step), intent(in) :: step
    character(*), intent(in) :: name
    real(real64), allocatable, intent(out) :: value(:)
    character(*), intent(in), optional :: field
    status = read_attribute(step%handle, name, field, reals=value)
  end function

  integer function step_json(step, text) result(status)
    class(tidepool_results_step), intent(in) :: step
    character(:), allocatable, intent(out) :: text
    type(c_ptr) :: given
    status = r_step_json(step%handle, given)
    if (status == 0) call take_text(given, text)
  end function

  subroutine step_close(step)
    class(tidepool_results_step), intent(inout) :: step
    call r_step_close(step%handle)
    step%handle = c_null_ptr
  end subroutine

  subroutine take_text(given, text)
    type(c_ptr), intent(in) :: given
    character(:), allocatable, intent(out) :: text
    text = from_c(given)
    call r_free(given)
  end subroutine

  subroutine take_names(list, count, names)
    type(c_ptr), intent(in) :: list
    integer(c_size_t), intent(in) :: count
    character(TIDEPOOL_NAME_LENGTH), allocatable, intent(out) :: names(:)
    type(c_ptr), pointer :: given(:)
    integer(c_size_t) :: n
    call c_f_pointer(list, given, [count])
    allocate (names(count))
    do n = 1, count
      names(n) = from_c(given(n))
    end do
    call r_free(list)
  end subroutine
end module
