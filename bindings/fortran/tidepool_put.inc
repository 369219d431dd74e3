! All of `put` but the types of `start` and `data`.
  class(tidepool_sim), intent(in) :: sim
  class(*), intent(in) :: step
  character(*), intent(in) :: field
  integer, intent(in) :: block
  class(*), intent(in), optional :: cycle
  real(real64), intent(in), optional :: time
  integer, intent(in), optional :: component_axis
  real, intent(in), optional :: timeout
  status = submit(sim%handle, step, field, block, locate(start), locate(data), cycle, time, component_axis, &
                  seconds(timeout))
