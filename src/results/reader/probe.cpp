#include "results/reader/probe.hpp"

#include "common/base/machine.hpp"
#include "common/format/text.hpp"

namespace tp {

Error absent_from_steps(const Run& run, const std::string& field, std::optional<uint32_t> level) {
  return {Code::kNotFound, fmt::format("none of these steps of {} has a field {}{}", to_string(run.id()),
                                       quoted_text(field), level ? fmt::format(" on level {}", *level) : "")};
}

Result<> probe_field(const Run& run, const FieldProbe& probe, const SampleNote& note) {
  const size_t count = probe.steps.size();
  const size_t row_bytes = probe.values.size() / std::max<size_t>(count, 1);
  if (row_bytes * count != probe.values.size())
    return fail(Code::kInvalid, "an array of {} bytes has no equal part for each of {} steps",
                probe.values.size(), count);
  const auto row = [&](size_t position) { return probe.values.subspan(position * row_bytes, row_bytes); };
  const unsigned threads = count > 1 ? std::max<size_t>(usable_cores() / count, 1) : 0;

  std::vector<std::optional<double>> holes(count);  // Of the steps that have the field.
  const Result<> read = run.for_each_step(probe.steps, [&](size_t position, const Step& step) -> Result<> {
    const Result<const FieldResult*> field =
        step.id_of(probe.field, probe.level) ? step.field(probe.field, probe.level) : nullptr;
    if (!field) return fail(field.error());
    note(position, step, *field);
    if (*field == nullptr) return {};
    holes[position] = hole_value(step.spec(**field));
    if (!probe.cells) return {};
    return probe.cells(step.spec(**field))
        .and_then([&](const Selection& cells) { return step.read(**field, cells, row(position), threads); })
        .map_error([&](Error error) {
          if (error.code == Code::kInvalid)
            error.message = fmt::format("step {}: {}", step.number(), error.message);
          return error;
        });
  });
  if (!read || count == 0) return read;

  const auto known = std::ranges::find_if(holes, [](const auto& hole) { return hole.has_value(); });
  if (known == holes.end() && !probe.may_be_absent)
    return fail(absent_from_steps(run, probe.field, probe.level));
  const double hole = known == holes.end() ? hole_value({.dtype = probe.dtype}) : **known;
  for (size_t position = 0; position < count; ++position) {
    if (!holes[position]) fill_cells(probe.dtype, hole, row(position));
  }
  return {};
}

}  // namespace tp
