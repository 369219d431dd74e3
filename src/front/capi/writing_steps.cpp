// The calls of <tidepool/steps.h>.
#include "common/format/narrowing.hpp"
#include "common/format/text.hpp"
#include "front/capi/calls.hpp"
#include "front/capi/structs.hpp"

namespace tp::capi {
namespace {

// Fills in what a field of a whole step may leave out.
Result<> complete_field(ArrayKind kind, int64_t level, tidepool_field& field) {
  if (field.blocks > 1 || field.every > 1)
    return fail(Code::kInvalid, "`blocks` and `every` are for runs that declare their fields");
  field.blocks = 1;
  if (!has_boxes(kind)) field.abs_error = field.rel_error = field.pointwise_error = 0;
  if (field.abs_error == 0 && field.rel_error == 0 && field.pointwise_error == 0) field.lossless = 1;
  if (kind == ArrayKind::kBoxes) {
    if (level > 0 && field.nodal != 0) field.holes = 1;  // So that its boxes keep their last layers.
    return {};
  }
  if (level != 0 || field.nodal != 0 || field.pictures != 0 || field.features_above != nullptr ||
      (field.plugins != nullptr && *field.plugins != nullptr)) {
    return fail(Code::kInvalid, "levels, `nodal` and analyses are for boxes, not for rows, scalars or texts");
  }
  if (kind != ArrayKind::kScalar &&
      (field.mean_over | field.variance_over | field.min_over | field.max_over) != 0)
    return fail(Code::kInvalid, "statistics over steps are for boxes and scalars, not for rows or texts");
  field.dimensions = 1;
  field.shape[0] = kind == ArrayKind::kRows ? kMaxRows : 1;
  if (kind == ArrayKind::kText) {
    field.dtype = TIDEPOOL_UINT8;
    field.components = 1;
  }
  return {};
}

Result<> convert_put(const char* table, const tidepool_array* raw, UserPut& put) {
  const Result<tidepool_array> given = read_struct(raw, "tidepool_array");
  if (!given) return fail(given.error());
  Result<tidepool_field> field = read_struct(given->field, "tidepool_field");
  if (!field) return fail(field.error());
  if (field->name == nullptr) return null_argument("a field's name");
  std::string name = table == nullptr ? field->name : fmt::format("{}/{}", table, field->name);
  if (given->text != nullptr && (table != nullptr || field->dimensions != 0 || given->values != nullptr))
    return fail(Code::kInvalid, "field {}: a text can have no shape, rows or values", quoted_text(name));
  if (field->dimensions == 0) put.kind = given->text == nullptr ? ArrayKind::kScalar : ArrayKind::kText;
  if (table != nullptr) put.kind = ArrayKind::kRows;
  if (put.kind == ArrayKind::kScalar && given->shape[0] > 1)
    return fail(Code::kInvalid, "field {} has no dimensions, but its array has a shape", quoted_text(name));

  Result<FieldSpec> spec =
      complete_field(put.kind, given->level, *field).and_then([&] { return convert_field(*field); });
  if (!spec) return fail(Code::kInvalid, "field {}: {}", quoted_text(name), spec.error().message);
  put.field = std::move(*spec);
  put.field.name = std::move(name);
  put.level = given->level;
  put.array = {.dimensions = field->dimensions,
               .start = std::to_array(given->start),
               .shape = std::to_array(given->shape),
               .strides = std::to_array(given->strides),
               .dtype = given_type(put.field),
               .data = static_cast<const std::byte*>(given->text == nullptr ? given->values : given->text),
               .component_stride = given->component_stride};
  if (!has_boxes(put.kind)) put.array.shape[0] = given->text == nullptr ? 1 : std::strlen(given->text);
  if (put.kind == ArrayKind::kScalar && values_in(put.field.dtype) > 1)
    return fail(Code::kInvalid, "field {} is a scalar, so it cannot have components",
                quoted_text(put.field.name));
  return {};
}

Result<Writer::Seated> seat_in(tidepool_sim& sim) {
  if (sim.steps != nullptr) return Writer::Seated{&sim.run, sim.steps};
  return fail(Code::kInvalid,
              "{} declares its fields, so it takes blocks: whole steps need `writers` at open",
              to_string(sim.run.declaration.id));
}

template <class Body>
tidepool_status with_seat(tidepool_sim* sim, Body body) {
  return with_writer(sim, [&](Writer& writer) {
    const Result<Writer::Seated> seat = seat_in(*sim);
    return seat ? status_of(body(writer, *seat)) : status_of(fail(seat.error()));
  });
}

// A step that lacks what its writer meant it to have must not be ended.
tidepool_status abandon_unless_ok(tidepool_step step, tidepool_status status) {
  if (status == TIDEPOOL_OK) return status;
  return with_seat(step.sim, [&](Writer& writer, Writer::Seated seat) {
    writer.abandon_step(seat, step.attempt, tidepool_last_error());
    return status;
  });
}

tidepool_status put_arrays(tidepool_step step, const char* table, const tidepool_array* arrays, size_t count,
                           CallProgress& progress, double seconds) {
  const Duration spent = give_way_to_exit();
  return with_seat(step.sim, [&](Writer& writer, Writer::Seated seat) -> Result<> {
    if (count > kMaxFieldsInAStep)
      return fail(Code::kInvalid, "{} columns are past the limit of {} fields in a step", count,
                  kMaxFieldsInAStep);
    std::vector<UserPut> puts(count);
    for (UserPut& put : puts) {
      if (Result<> converted = convert_put(table, arrays, put); !converted) return converted;
      arrays = next_struct(arrays);
    }
    const UserCall call{puts, table == nullptr ? std::nullopt : std::optional<std::string_view>(table)};
    return writer.put(seat, step.attempt, call, step.sim->pool.limit(seconds) - spent, progress);
  });
}

}  // namespace
}  // namespace tp::capi

using tp::Result;
using tp::Writer;
using namespace tp::capi;  // NOLINT(google-build-using-namespace)

tidepool_status tidepool_step_begin(tidepool_sim* sim, int64_t number, const double* time,
                                    const int64_t* cycle, tidepool_step* step) {
  return tidepool_step_begin_within(sim, number, time, cycle, step, TIDEPOOL_FOREVER);
}

tidepool_status tidepool_step_begin_within(tidepool_sim* sim, int64_t number, const double* time,
                                           const int64_t* cycle, tidepool_step* step, double seconds) {
  if (step != nullptr) *step = {sim, 0};
  return with_seat(sim, [&](Writer& writer, Writer::Seated seat) -> Result<> {
    if (step == nullptr) return null_argument("step");
    return writer.begin_step(seat, number, {optional_at(cycle), optional_at(time)}, sim->pool.limit(seconds))
        .map([&](uint64_t attempt) { step->attempt = attempt; });
  });
}

tidepool_status tidepool_step_put(tidepool_step step, const tidepool_array* array, double seconds) {
  tp::CallProgress progress;
  return abandon_unless_ok(step, put_arrays(step, nullptr, array, 1, progress, seconds));
}

tidepool_status tidepool_step_append(tidepool_step step, const char* table, const tidepool_array* columns,
                                     size_t count, double seconds) {
  tp::CallProgress progress;
  return abandon_unless_ok(
      step, put_arrays(step, table == nullptr ? "" : table, columns, count, progress, seconds));
}

tidepool_status tidepool_step_put_sliced(tidepool_step step, const char* table, const tidepool_array* arrays,
                                         size_t count, tidepool_progress* progress, double seconds) {
  if (progress == nullptr) return abandon_unless_ok(step, tidepool_refuse("progress is null"));
  tp::CallProgress made{progress->state[0] != 0, progress->state[1], progress->state[2]};
  const tidepool_status status = put_arrays(step, table, arrays, count, made, seconds);
  *progress = {{made.has_begun ? 1U : 0U, made.pieces, made.first_row}};
  return status == TIDEPOOL_TIMEOUT ? status : abandon_unless_ok(step, status);
}

tidepool_status tidepool_step_attributes(tidepool_step step, const tidepool_attribute* attributes,
                                         size_t count) {
  const auto add = [&](Writer& writer, Writer::Seated seat) {
    tp::Attributes converted;
    return set_attributes(attributes, count, converted).and_then([&] {
      return writer.add_attributes(seat, step.attempt, std::move(converted));
    });
  };
  return abandon_unless_ok(step, with_seat(step.sim, add));
}

tidepool_status tidepool_step_submit(tidepool_step step) {
  return with_seat(
      step.sim, [&](Writer& writer, Writer::Seated seat) { return writer.submit_step(seat, step.attempt); });
}

tidepool_status tidepool_step_end(tidepool_step step) {
  return with_seat(step.sim, [&](Writer& writer, Writer::Seated seat) {
    return status_of_send(writer.end_step(seat, step.attempt));
  });
}

tidepool_status tidepool_step_abandon(tidepool_step step, const char* why) {
  // An exit still goes by the failure that has led here.
  const tidepool_status latest = step.sim == nullptr ? TIDEPOOL_OK : step.sim->pool.latest_status.load();
  const tidepool_status status = with_seat(step.sim, [&](Writer& writer, Writer::Seated seat) {
    writer.abandon_step(seat, step.attempt, why == nullptr ? "" : why);
    return TIDEPOOL_OK;
  });
  if (status == TIDEPOOL_OK) step.sim->pool.latest_status = latest;
  return status;
}
