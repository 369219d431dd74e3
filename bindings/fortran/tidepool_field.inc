! All of `tidepool_field` but the types of `shape`, `origin` and `spacing`, and the use of the last two.
  character(*), intent(in) :: name
  integer, intent(in) :: dtype, blocks
  class(*), intent(in), optional :: abs_error, rel_error, pointwise_error, fill_value, features_above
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
  associate (numbers => field%numbers, problem => field%problem)
    numbers = c_field(struct_size=c_sizeof(field%numbers), dtype=dtype, blocks=blocks)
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
    call set_shape(locate(shape), numbers, problem)
  end associate
