// The calls of <tidepool/results.h> on one published step.
#include "front/capi/reading.hpp"
#include "results/reader/figures.hpp"
#include "results/reader/quantiles.hpp"
#include "results/reader/summaries.hpp"

using tp::Code;
using tp::Result;
using tp::capi::call;
using tp::capi::hand_out;
using tp::capi::padded_shape;

// Callers that were built without `components` have padding there.
static_assert(offsetof(tidepool_results_field, count) == 40 && sizeof(tidepool_results_field) == 80);

namespace {

template <class Body>
tidepool_status call_on_field(const tidepool_results_step* step, const char* field,
                              std::initializer_list<const void*> required, Body&& body) {
  if (step == nullptr || field == nullptr) return call({nullptr}, [] { return Result<>(); });
  return call(required, [&] {
    return step->step.field(field, step->level).and_then([&](const tp::FieldResult* result) {
      return body(*result);
    });
  });
}

tp::Selection selection_of(const tp::FieldSpec& field, const uint64_t* start, const uint64_t* count,
                           const uint64_t* stride) {
  tp::Selection cells{{}, {1, 1, 1}};
  const tp::Point shape = field.domain().lengths();
  for (size_t given = 0; given < field.rank(); ++given) {
    const size_t axis = given + tp::kMaxAxes - field.rank();
    tp::Slice slice{start == nullptr ? 0 : start[given], 0, stride == nullptr ? 1 : stride[given]};
    if (count != nullptr) {
      slice.count = count[given];
    } else if (slice.start < shape[axis] && slice.stride > 0) {
      slice.count = (shape[axis] - slice.start - 1) / slice.stride + 1;
    }
    cells.set(axis, slice);
  }
  return cells;
}

}  // namespace

tidepool_status tidepool_results_step_open(const tidepool_results_run* run, int64_t step,
                                           tidepool_results_step** opened) {
  return call({run, opened}, [&] {
    return run->run.step(step).map(
        [&](const tp::Step& found) { *opened = new tidepool_results_step{found}; });
  });
}

tidepool_status tidepool_results_summary_open(const tidepool_results_run* run, int64_t step,
                                              tidepool_results_step** opened) {
  return call({run, opened}, [&] {
    return tp::step_or_summary(run->run, step).map([&](const tp::Step& found) {
      *opened = new tidepool_results_step{found};
    });
  });
}

void tidepool_results_step_close(tidepool_results_step* step) { delete step; }

tidepool_status tidepool_results_step_json(const tidepool_results_step* step, char** json) {
  return call({step, json}, [&] {
    return tp::describe(step->step).map([&](const tp::Json& described) { *json = hand_out(described); });
  });
}

tidepool_status tidepool_results_step_outline_json(const tidepool_results_step* step, char** json) {
  return call({step, json}, [&] {
    *json = hand_out(tp::describe_outline(step->step));
    return Result<>();
  });
}

tidepool_status tidepool_results_step_attributes_json(const tidepool_results_step* step, char** json) {
  return call({step, json}, [&] {
    return step->step.with_attributes().map([&](const tp::Step& described) {
      tp::Json all{{"", tp::describe(described.declaration().attributes)}};
      for (const tp::FieldSpec& field : described.declaration().fields)
        all[field.name] = tp::describe(field.attributes);
      *json = hand_out(all);
    });
  });
}

tidepool_status tidepool_results_step_fields(const tidepool_results_step* step, const char*** names,
                                             size_t* count) {
  return call({step, names, count}, [&] {
    std::vector<std::string> found;
    for (const tp::FieldSpec& field : step->step.declaration().fields) {
      if (!field.unstored && step->step.id_of(field.name, step->level)) found.push_back(field.name);
    }
    *names = tp::capi::hand_out_texts(found);
    *count = found.size();
    return Result<>();
  });
}

tidepool_status tidepool_results_step_level(const tidepool_results_step* step, uint32_t level,
                                            tidepool_results_step** opened) {
  return call({step, opened}, [&] {
    *opened = new tidepool_results_step{step->step, level};
    return Result<>();
  });
}

tidepool_status tidepool_results_step_levels(const tidepool_results_step* step, const char* field,
                                             uint32_t** levels, size_t* count) {
  return call({step, field, levels, count}, [&] {
    return step->step.id_of(field).map([&](uint32_t /*coarsest*/) {
      std::vector<uint32_t> found = step->step.outline().ids_of(field);
      for (uint32_t& id : found) id = step->step.outline().entry(id).level;
      *levels = hand_out<uint32_t>(found);
      *count = found.size();
    });
  });
}

tidepool_status tidepool_results_step_kind(const tidepool_results_step* step, const char* field,
                                           tidepool_results_kind* kind) {
  return call({step, field, kind}, [&] {
    return step->step.id_of(field).map([&](uint32_t id) {
      *kind = static_cast<tidepool_results_kind>(step->step.outline().entry(id).kind);
    });
  });
}

tidepool_status tidepool_results_step_text(const tidepool_results_step* step, const char* field,
                                           char** text) {
  return call({step, field, text}, [&] {
    return step->step.text(field).map([&](const std::string& found) {
      *text = hand_out<char>({found.c_str(), found.size() + 1});
    });
  });
}

tidepool_status tidepool_results_step_boxes(const tidepool_results_step* step, const char* field,
                                            tidepool_results_box** boxes, size_t* count) {
  return call_on_field(step, field, {boxes, count}, [&](const tp::FieldResult& result) {
    const tp::FieldSpec& spec = step->step.spec(result);
    std::vector<tidepool_results_box> found;
    for (const tp::StoredBlock& block : result.blocks) {
      if (block.box.cells() == 0) continue;
      found.push_back({{}, {1, 1, 1, 1, 1}, block.block});
      std::ranges::copy(tp::own_axes(spec, block.box.first()), found.back().start);
      std::ranges::copy(tp::own_axes(spec, block.box.lengths()), found.back().shape);
    }
    *boxes = hand_out<tidepool_results_box>(found);
    *count = found.size();
    return Result<>();
  });
}

tidepool_status tidepool_results_step_field_json(const tidepool_results_step* step, const char* field,
                                                 char** json) {
  return call_on_field(step, field, {json}, [&](const tp::FieldResult& result) {
    *json = hand_out(tp::describe(step->step.spec(result), result));
    return Result<>();
  });
}

tidepool_status tidepool_results_step_field(const tidepool_results_step* step, const char* field,
                                            tidepool_results_field* info) {
  return call_on_field(step, field, {info}, [&](const tp::FieldResult& result) {
    const tp::FieldSpec& spec = step->step.spec(result);
    *info = {static_cast<int>(spec.rank()),
             {1, 1, 1},
             static_cast<tidepool_dtype>(tp::public_code(spec.dtype)),
             static_cast<int>(tp::values_in(spec.dtype))};
    tp::capi::set_figures(tp::statistics_of(result), *info);
    std::copy_n(padded_shape(spec).begin(), std::size(info->shape), info->shape);
    return Result<>();
  });
}

tidepool_status tidepool_results_step_shape(const tidepool_results_step* step, const char* field,
                                            uint64_t shape[TIDEPOOL_MAX_AXES]) {
  return call_on_field(step, field, {shape}, [&](const tp::FieldResult& result) {
    std::ranges::copy(padded_shape(step->step.spec(result)), shape);
    return Result<>();
  });
}

tidepool_status tidepool_results_step_read(const tidepool_results_step* step, const char* field,
                                           const uint64_t* start, const uint64_t* count,
                                           const uint64_t* stride, void* values, size_t size_bytes,
                                           unsigned threads) {
  return tidepool_results_step_read_components(step, field, start, count, stride, nullptr, 0, values,
                                               size_bytes, threads);
}

tidepool_status tidepool_results_step_read_components(const tidepool_results_step* step, const char* field,
                                                      const uint64_t* start, const uint64_t* count,
                                                      const uint64_t* stride, const uint32_t* components,
                                                      size_t component_count, void* values, size_t size_bytes,
                                                      unsigned threads) {
  return call_on_field(step, field, {}, [&](const tp::FieldResult& result) -> Result<> {
    if (values == nullptr && size_bytes > 0) return tp::capi::null_argument("values");
    if (components == nullptr && component_count > 0) return tp::capi::null_argument("components");
    tp::Selection cells = selection_of(step->step.spec(result), start, count, stride);
    cells.components =
        tp::capi::stored_components(step->step.spec(result).dtype, {components, component_count});
    return step->step.read(result, cells, {static_cast<std::byte*>(values), size_bytes}, threads);
  });
}

tidepool_status tidepool_results_step_quantile(const tidepool_results_step* step, const char* field,
                                               double probability, double* value) {
  return call_on_field(step, field, {value}, [&](const tp::FieldResult& result) -> Result<> {
    if (!(probability >= 0 && probability <= 1)) {
      return tp::fail(Code::kInvalid, "a quantile's probability must be from 0 to 1, but is {}", probability);
    }
    *value = tp::quantile(tp::statistics_of(result), probability).value;
    return {};
  });
}

tidepool_status tidepool_results_step_attachment(const tidepool_results_step* step, const char* field,
                                                 const char* name, char** bytes, size_t* size) {
  return call_on_field(step, field, {name, bytes, size}, [&](const tp::FieldResult& result) {
    return step->step.attachment(result, name).map([&](const tp::Buffer& contents) {
      *bytes = hand_out<char>(contents.text());
      *size = contents.size();
    });
  });
}
