! <tidepool/results.h>. Programs use the module `tidepool_results` instead.
module tidepool_results_c
  use, intrinsic :: iso_c_binding
  implicit none

  type, bind(c) :: c_figures
    integer(c_int) :: dimensions
    integer(c_int64_t) :: shape(3)
    integer(c_int) :: dtype, components
    integer(c_int64_t) :: count
    real(c_double) :: min, max, mean, variance
  end type

  type, bind(c) :: c_box
    integer(c_int64_t) :: start(5), shape(5), writer
  end type

  type, bind(c) :: c_cells
    integer(c_int) :: dtype = 0, dimensions = 0
    integer(c_int64_t) :: start(5) = 0, count(5) = 0, stride(5) = 0
    type(c_ptr) :: lists(5) = c_null_ptr
    integer(c_int) :: paired = 0, padded = 0
    type(c_ptr) :: components = c_null_ptr
    integer(c_size_t) :: component_count = 0
    type(c_ptr) :: mask = c_null_ptr
    integer(c_int) :: mask_axis = 0, mask_axes = 0
  end type

  type, bind(c) :: c_sample
    integer(c_int64_t) :: step
    real(c_double) :: time
    integer(c_int) :: dimensions, dtype, components, kind
    integer(c_int64_t) :: shape(5), count
    real(c_double) :: min, max, mean, variance
  end type

  interface
    integer(c_int) function r_run_statistics(run, field, level, steps, count, samples) &
      bind(c, name="tidepool_results_run_statistics")
      import
      type(c_ptr), value :: run
      character(kind=c_char), intent(in) :: field(*)
      integer(c_int), value :: level
      integer(c_int64_t), intent(in) :: steps(*)
      integer(c_size_t), value :: count
      type(c_sample), intent(out) :: samples(*)
    end function

    integer(c_int) function r_run_last_sample(run, field, level, steps, count, sample) &
      bind(c, name="tidepool_results_run_last_sample")
      import
      type(c_ptr), value :: run
      character(kind=c_char), intent(in) :: field(*)
      integer(c_int), value :: level
      integer(c_int64_t), intent(in) :: steps(*)
      integer(c_size_t), value :: count
      type(c_sample), intent(out) :: sample
    end function

    integer(c_int) function r_run_series(run, field, level, steps, count, cells, values, size_bytes, samples) &
      bind(c, name="tidepool_results_run_series")
      import
      type(c_ptr), value :: run, values, samples
      character(kind=c_char), intent(in) :: field(*)
      integer(c_int), value :: level
      integer(c_int64_t), intent(in) :: steps(*)
      integer(c_size_t), value :: count, size_bytes
      type(c_cells), intent(in) :: cells
    end function

    integer(c_int) function r_open(location, results) bind(c, name="tidepool_results_open")
      import
      character(kind=c_char), intent(in) :: location(*)
      type(c_ptr), intent(inout) :: results
    end function

    integer(c_int) function r_simulations(results, names, count) bind(c, name="tidepool_results_simulations")
      import
      type(c_ptr), value :: results
      type(c_ptr), intent(inout) :: names
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function r_runs(results, simulation, names, count) bind(c, name="tidepool_results_runs")
      import
      type(c_ptr), value :: results
      character(kind=c_char), intent(in) :: simulation(*)
      type(c_ptr), intent(inout) :: names
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function r_timeline_source(results, simulation, step, opened) &
      bind(c, name="tidepool_results_timeline_source")
      import
      type(c_ptr), value :: results
      character(kind=c_char), intent(in) :: simulation(*)
      integer(c_int64_t), value :: step
      type(c_ptr), intent(inout) :: opened
    end function

    integer(c_int) function r_run_open(results, simulation, run, opened) bind(c, name="tidepool_results_run_open")
      import
      type(c_ptr), value :: results, run
      character(kind=c_char), intent(in) :: simulation(*)
      type(c_ptr), intent(inout) :: opened
    end function

    integer(c_int) function r_wait(results, simulation, timeout_ms, opened) bind(c, name="tidepool_results_wait")
      import
      type(c_ptr), value :: results
      character(kind=c_char), intent(in) :: simulation(*)
      integer(c_int32_t), value :: timeout_ms
      type(c_ptr), intent(inout) :: opened
    end function

    integer(c_int) function r_run_skip_deleted(run, opened) bind(c, name="tidepool_results_run_skip_deleted")
      import
      type(c_ptr), value :: run
      type(c_ptr), intent(inout) :: opened
    end function

    integer(c_int) function r_run_json(run, json) bind(c, name="tidepool_results_run_json")
      import
      type(c_ptr), value :: run
      type(c_ptr), intent(inout) :: json
    end function

    integer(c_int) function r_run_steps(run, steps, count) bind(c, name="tidepool_results_run_steps")
      import
      type(c_ptr), value :: run
      type(c_ptr), intent(inout) :: steps
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function r_run_state(run, state) bind(c, name="tidepool_results_run_state")
      import
      type(c_ptr), value :: run
      integer(c_int), intent(out) :: state
    end function

    integer(c_int) function r_run_wait(run, from, timeout_ms, step) bind(c, name="tidepool_results_run_wait")
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: from
      integer(c_int32_t), value :: timeout_ms
      integer(c_int64_t), intent(out) :: step
    end function

    integer(c_int) function r_step_open(run, step, opened) bind(c, name="tidepool_results_step_open")
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: step
      type(c_ptr), intent(inout) :: opened
    end function

    integer(c_int) function r_summary_open(run, step, opened) bind(c, name="tidepool_results_summary_open")
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: step
      type(c_ptr), intent(inout) :: opened
    end function

    integer(c_int) function r_run_summaries_json(run, field, json) bind(c, name="tidepool_results_run_summaries_json")
      import
      type(c_ptr), value :: run
      character(kind=c_char), intent(in) :: field(*)
      type(c_ptr), intent(inout) :: json
    end function

    integer(c_int) function r_step_level(step, level, opened) bind(c, name="tidepool_results_step_level")
      import
      type(c_ptr), value :: step
      integer(c_int32_t), value :: level
      type(c_ptr), intent(inout) :: opened
    end function

    integer(c_int) function r_step_json(step, json) bind(c, name="tidepool_results_step_json")
      import
      type(c_ptr), value :: step
      type(c_ptr), intent(inout) :: json
    end function

    integer(c_int) function r_step_fields(step, names, count) bind(c, name="tidepool_results_step_fields")
      import
      type(c_ptr), value :: step
      type(c_ptr), intent(inout) :: names
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function r_step_field(step, field, figures) bind(c, name="tidepool_results_step_field")
      import
      type(c_ptr), value :: step
      character(kind=c_char), intent(in) :: field(*)
      type(c_figures), intent(out) :: figures
    end function

    integer(c_int) function r_step_shape(step, field, shape) bind(c, name="tidepool_results_step_shape")
      import
      type(c_ptr), value :: step
      character(kind=c_char), intent(in) :: field(*)
      integer(c_int64_t), intent(out) :: shape(*)
    end function

    integer(c_int) function r_step_kind(step, field, kind) bind(c, name="tidepool_results_step_kind")
      import
      type(c_ptr), value :: step
      character(kind=c_char), intent(in) :: field(*)
      integer(c_int), intent(out) :: kind
    end function

    integer(c_int) function r_step_levels(step, field, levels, count) bind(c, name="tidepool_results_step_levels")
      import
      type(c_ptr), value :: step
      character(kind=c_char), intent(in) :: field(*)
      type(c_ptr), intent(inout) :: levels
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function r_step_boxes(step, field, boxes, count) bind(c, name="tidepool_results_step_boxes")
      import
      type(c_ptr), value :: step
      character(kind=c_char), intent(in) :: field(*)
      type(c_ptr), intent(inout) :: boxes
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function r_step_text(step, field, text) bind(c, name="tidepool_results_step_text")
      import
      type(c_ptr), value :: step
      character(kind=c_char), intent(in) :: field(*)
      type(c_ptr), intent(inout) :: text
    end function

    integer(c_int) function r_step_quantile(step, field, probability, estimate) &
      bind(c, name="tidepool_results_step_quantile")
      import
      type(c_ptr), value :: step
      character(kind=c_char), intent(in) :: field(*)
      real(c_double), value :: probability
      real(c_double), intent(out) :: estimate
    end function

    integer(c_int) function r_step_read(step, field, start, count, stride, values, size_bytes, threads) &
      bind(c, name="tidepool_results_step_read")
      import
      type(c_ptr), value :: step, values
      character(kind=c_char), intent(in) :: field(*)
      integer(c_int64_t), intent(in) :: start(*), count(*), stride(*)
      integer(c_size_t), value :: size_bytes
      integer(c_int32_t), value :: threads
    end function

    integer(c_int) function r_step_time(step, time) bind(c, name="tidepool_results_step_time")
      import
      type(c_ptr), value :: step
      real(c_double), intent(out) :: time
    end function

    integer(c_int) function r_step_cycle(step, cycle) bind(c, name="tidepool_results_step_cycle")
      import
      type(c_ptr), value :: step
      integer(c_int64_t), intent(out) :: cycle
    end function

    integer(c_int) function r_step_attribute(step, field, name, entries, count) &
      bind(c, name="tidepool_results_step_attribute")
      import
      type(c_ptr), value :: step
      character(kind=c_char), intent(in) :: field(*), name(*)
      type(c_ptr), intent(inout) :: entries
      integer(c_size_t), intent(out) :: count
    end function

    subroutine r_free(handle) bind(c, name="tidepool_results_free")
      import
      type(c_ptr), value :: handle
    end subroutine

    subroutine r_close(handle) bind(c, name="tidepool_results_close")
      import
      type(c_ptr), value :: handle
    end subroutine

    subroutine r_run_close(handle) bind(c, name="tidepool_results_run_close")
      import
      type(c_ptr), value :: handle
    end subroutine

    subroutine r_step_close(handle) bind(c, name="tidepool_results_step_close")
      import
      type(c_ptr), value :: handle
    end subroutine
  end interface
end module
