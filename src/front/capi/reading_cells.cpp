// The calls of <tidepool/results.h> on listed cells, and on a field over many steps.
#include <fmt/format.h>

#include <bit>
#include <numeric>

#include "front/capi/reading.hpp"
#include "results/reader/figures.hpp"
#include "results/reader/probe.hpp"

namespace tp::capi {
namespace {

Result<Dtype> type_of_cells(const tidepool_results_cells& given) {
  const auto code = std::bit_cast<uint32_t>(given.dtype);
  if (code >= kPublicTypes.size()) return fail(Code::kInvalid, "{} is no tidepool_dtype", code);
  return kPublicTypes[code];
}

Result<> add_mask(const tidepool_results_cells& given, Selection& cells) {
  if (given.mask == nullptr) return {};
  if (given.mask_axis < 0 || given.mask_axes < 1 || given.mask_axes > given.dimensions - given.mask_axis) {
    return fail(Code::kInvalid, "a mask of {} axes from axis {} on does not fit {} dimensions",
                given.mask_axes, given.mask_axis, given.dimensions);
  }
  const auto lengths = std::span(given.count).subspan(given.mask_axis, given.mask_axes);
  if (std::accumulate(lengths.begin(), lengths.end(), 1.0, std::multiplies<double>()) > 0x1p60)
    return fail(Code::kInvalid, "no mask can have {} cells", fmt::join(lengths, "x"));
  const size_t first = kMaxAxes - given.dimensions + given.mask_axis;
  for (size_t own = 0; own < lengths.size(); ++own) cells.set(first + own, {0, lengths[own]});
  cells.mask = std::make_shared<const CellMask>(first, lengths, given.mask);
  return {};
}

Result<Selection> selection_from(const tidepool_results_cells& given, const FieldSpec& field) {
  const Result<Dtype> dtype = type_of_cells(given);
  if (!dtype) return fail(dtype.error());
  if (public_code(*dtype) != public_code(field.dtype))
    return fail(Code::kInvalid, "field '{}' is {}, not {}", field.name, name_of(field.dtype),
                name_of(*dtype));
  if (std::cmp_not_equal(given.dimensions, field.rank()))
    return fail(Code::kInvalid, "field '{}' has {} dimensions, not {}", field.name, field.rank(),
                given.dimensions);
  if (given.components == nullptr && given.component_count > 0) return null_argument("components");
  Selection cells{.count = {1, 1, 1},
                  .components = stored_components(field.dtype, {given.components, given.component_count}),
                  .paired = given.paired != 0,
                  .padded = given.padded != 0};
  for (size_t own = 0; own < field.rank(); ++own) {
    const size_t axis = own + kMaxAxes - field.rank();
    if (given.lists[own] != nullptr && given.count[own] > 0) {
      cells.lists[axis] = {given.lists[own], given.count[own]};
    } else {
      cells.set(axis, {given.start[own], given.count[own], std::max<uint64_t>(given.stride[own], 1)});
    }
  }
  return add_mask(given, cells).map([&] { return std::move(cells); });
}

tidepool_results_sample sample_of(const Step& step, const FieldResult* field) {
  tidepool_results_sample sample{.step = step.number(),
                                 .time = step.manifest().label.time.value_or(std::nan(""))};
  set_figures(field == nullptr ? Stats() : statistics_of(*field), sample);
  if (field == nullptr) return sample;
  sample.dimensions = static_cast<int>(step.spec(*field).rank());
  sample.components = static_cast<int>(values_in(step.spec(*field).dtype));
  sample.kind = static_cast<tidepool_results_kind>(step.outline().entry(field->field).kind);
  sample.dtype = static_cast<tidepool_dtype>(public_code(step.spec(*field).dtype));
  std::ranges::copy(padded_shape(step.spec(*field)), sample.shape);
  return sample;
}

Result<> take_samples(const Run& run, FieldProbe probe, int level, const int64_t* steps, size_t step_count,
                      tidepool_results_sample* samples) {
  if (steps == nullptr && step_count > 0) return null_argument("steps");
  if (level < TIDEPOOL_COARSEST_LEVEL) return fail(Code::kInvalid, "there is no level {}", level);
  if (level >= 0) probe.level = level;
  probe.steps = {steps, step_count};
  return probe_field(run, probe, [&](size_t position, const Step& step, const FieldResult* field) {
    if (samples != nullptr) samples[position] = sample_of(step, field);
  });
}

}  // namespace

Point padded_shape(const FieldSpec& field) {
  Point shape = field.domain().lengths();
  std::ranges::rotate(shape, shape.end() - field.rank());
  return shape;
}

std::vector<uint32_t> stored_components(Dtype dtype, std::span<const uint32_t> components) {
  const uint32_t parts = is_complex(dtype) ? 2 : 1;
  std::vector<uint32_t> stored;
  for (const uint32_t component : components) {
    const uint32_t first = std::min<uint32_t>(component, kMaxComponents) * parts;
    for (uint32_t part = 0; part < parts; ++part) stored.push_back(first + part);
  }
  return stored;
}

}  // namespace tp::capi

tidepool_status tidepool_results_step_read_cells(const tidepool_results_step* step, const char* field,
                                                 const tidepool_results_cells* cells, void* values,
                                                 size_t size_bytes, unsigned threads) {
  return tp::capi::call({step, field, cells}, [&]() -> tp::Result<> {
    if (values == nullptr && size_bytes > 0) return tp::capi::null_argument("values");
    const tp::Result<const tp::FieldResult*> found = step->step.field(field, step->level);
    if (!found) return tp::fail(found.error());
    return tp::capi::selection_from(*cells, step->step.spec(**found))
        .and_then([&](const tp::Selection& selection) {
          return step->step.read(**found, selection, {static_cast<std::byte*>(values), size_bytes}, threads);
        });
  });
}

tidepool_status tidepool_results_run_statistics(const tidepool_results_run* run, const char* field, int level,
                                                const int64_t* steps, size_t step_count,
                                                tidepool_results_sample* samples) {
  return tp::capi::call({run, field}, [&]() -> tp::Result<> {
    if (samples == nullptr && step_count > 0) return tp::capi::null_argument("samples");
    return tp::capi::take_samples(run->run, {.field = field, .may_be_absent = true}, level, steps, step_count,
                                  samples);
  });
}

tidepool_status tidepool_results_run_last_sample(const tidepool_results_run* run, const char* field,
                                                 int level, const int64_t* steps, size_t step_count,
                                                 tidepool_results_sample* sample) {
  return tp::capi::call({run, field, steps, sample}, [&]() -> tp::Result<> {
    for (size_t end = step_count, batch = 1; end > 0; batch *= tp::kStepsAtOnce) {
      std::vector<tidepool_results_sample> samples(std::min(batch, end));
      end -= samples.size();
      const tp::Result<> taken = tp::capi::take_samples(run->run, {.field = field, .may_be_absent = true},
                                                        level, steps + end, samples.size(), samples.data());
      if (!taken) return taken;
      std::erase_if(samples, [](const tidepool_results_sample& one) { return one.dimensions == 0; });
      if (samples.empty()) continue;
      *sample = samples.back();
      return {};
    }
    return tp::fail(
        tp::absent_from_steps(run->run, field, level < 0 ? std::nullopt : std::optional<uint32_t>(level)));
  });
}

tidepool_status tidepool_results_run_series(const tidepool_results_run* run, const char* field, int level,
                                            const int64_t* steps, size_t step_count,
                                            const tidepool_results_cells* cells, void* values,
                                            size_t size_bytes, tidepool_results_sample* samples) {
  return tp::capi::call({run, field, cells}, [&]() -> tp::Result<> {
    if (values == nullptr && size_bytes > 0) return tp::capi::null_argument("values");
    const tp::Result<tp::Dtype> dtype = tp::capi::type_of_cells(*cells);
    if (!dtype) return tp::fail(dtype.error());
    const tp::FieldProbe probe{.field = field,
                               .may_be_absent = cells->padded != 0,
                               .cells = std::bind_front(tp::capi::selection_from, std::cref(*cells)),
                               .values = {static_cast<std::byte*>(values), size_bytes},
                               .dtype = *dtype};
    return tp::capi::take_samples(run->run, probe, level, steps, step_count, samples);
  });
}
