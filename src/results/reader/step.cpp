#include "results/reader/step.hpp"

#include <fmt/format.h>

#include "common/codec/levels.hpp"
#include "common/format/axes.hpp"
#include "common/format/layout.hpp"
#include "common/format/missing_value.hpp"
#include "common/format/text.hpp"
#include "results/reader/published.hpp"

namespace tp {

Step::Step(std::shared_ptr<Store> store, std::shared_ptr<const RunInfo> info, StepFields fields,
           std::shared_ptr<AttributeHistory> attributes, ReadAttachments of_summary)
    : store_(std::move(store)),
      info_(std::move(info)),
      fields_(std::make_shared<const StepFields>(std::move(fields))),
      attributes_(std::move(attributes)),
      of_summary_(std::move(of_summary)) {}

int64_t Step::number_of(const Manifest& manifest) const {
  return manifest.whole ? manifest.whole->number : declaration().step_number(manifest.step);
}

Result<Step> Step::with_attributes() const {
  if (!manifest().whole || !has_values()) return *this;
  const Result<StepAttributes> attributes = attributes_->at(manifest().step);
  if (attributes) return Step(store_, info_, fields_->with(*attributes), attributes_);
  if (attributes.error().code != Code::kCorrupt) return fail(attributes.error());
  const Error cause = explain(manifest(), {Code::kNotFound, {}});  // They may have gone with the step.
  return fail(cause.code == Code::kCorrupt ? attributes.error() : cause);
}

Result<std::vector<const FieldResult*>> Step::load(std::span<const uint32_t> ids) const {
  return fields_->load(*store_, ids).map_error([this](const Error& error) {
    return explain(manifest(), error);
  });
}

Result<std::vector<const FieldResult*>> Step::fields() const {
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; id < declaration().fields.size(); ++id) {
    if (fields_->entry(id).manifest != nullptr) ids.push_back(id);
  }
  return load(ids);
}

Result<uint32_t> Step::id_of(std::string_view name, std::optional<uint32_t> level) const {
  std::vector<uint32_t> levels;
  for (const uint32_t id : fields_->ids_of(name)) {
    levels.push_back(fields_->entry(id).level);
    if (!level || level == levels.back()) return id;
  }
  const std::string step = fmt::format("step {} of {}", number(), to_string(declaration().id));
  if (!levels.empty()) {
    return fail(Code::kNotFound, "field '{}' has no level {} in {}: it has {}", name, *level, step,
                fmt::join(levels, ", "));
  }
  if (manifest().whole) return fail(Code::kNotFound, "field {} is not in {}", quoted_text(name), step);
  const Result<uint32_t> position = declaration().field_named(name);
  if (!position) return fail(Code::kNotFound, "{}", position.error().message);
  return fail(Code::kNotFound, "field '{}' is not in {}: it is in one step out of every {}", name, step,
              declaration().fields[*position].every);
}

Result<const FieldResult*> Step::field(std::string_view name, std::optional<uint32_t> level) const {
  return id_of(name, level)
      .and_then([this](const uint32_t& id) {
        return load({&id, 1});
      })
      .map([](const std::vector<const FieldResult*>& one) { return one.front(); });
}

Result<std::string> Step::text(std::string_view name) const {
  const Result<const FieldResult*> found = field(name);
  if (!found) return fail(found.error());
  if (fields_->entry((*found)->field).kind != ArrayKind::kText)
    return fail(Code::kInvalid, "field '{}' is no text", name);
  const Box all = spec(**found).domain();
  std::string bytes(all.cells(), '\0');
  return read(**found, all, std::as_writable_bytes(std::span(bytes))).map([&] { return std::move(bytes); });
}

Result<> Step::read(const FieldResult& field, const Selection& cells, std::span<std::byte> values,
                    unsigned threads) const {
  if (is_dropped(field)) {
    return fail(Code::kNotFound, "step {} of {} has been dropped, and only its summary is kept", number(),
                to_string(declaration().id));
  }
  if (spec(field).unstored) {
    return fail(Code::kNotFound, "only the analyses of '{}' are kept, since it is derived with store=False",
                spec(field).name);
  }
  const StoredField stored{spec(field), field.blocks, [&](uint32_t file) { return key_of(field, file); }};
  if (const Result<> read = read_cells(*store_, stored, cells, values, threads); !read)
    return fail(explain(field, read.error()));
  if (const std::optional<double> mark = fields_->entry(field.field).mark)
    MarkTwins(with_missing_value(spec(field), {.reals = {*mark}})).replace_in(values);
  return {};
}

Result<std::vector<double>> Step::coordinates(const FieldSpec& field, size_t axis) const {
  std::vector<double> values(field.shape[axis]);
  if (!field.stretched[axis]) {
    for (size_t i = 0; i < values.size(); ++i)
      values[i] = field.origin[axis] + field.spacing[axis] * static_cast<double>(i);
    return values;
  }
  const Result<const FieldResult*> holder = this->field(axis_name(field, axis));
  if (!holder) return fail(holder.error());
  const FieldSpec& line = spec(**holder);
  const FreshBuffer stored(values.size() * size_of(line.dtype));
  return read(**holder, Box{{}, line.shape}, stored.bytes).map([&] {
    find_levels(line.dtype, std::nullopt, stored.bytes, values);
    return std::move(values);
  });
}

Result<Buffer> Step::attachment(const FieldResult& field, std::string_view name) const {
  const auto found = std::ranges::find(field.attachments, name, &Attachment::name);
  if (found == field.attachments.end()) {
    return fail(Code::kNotFound, "field '{}' has no attachment '{}' in step {}", spec(field).name, name,
                number());
  }
  if (is_dropped(field)) {
    return of_summary_().and_then([&](const Buffer& all) -> Result<Buffer> {
      if (found->offset <= all.size() && found->size <= all.size() - found->offset)
        return all.slice(found->offset, found->size);
      return fail(Code::kCorrupt, "the summary of step {} lacks attachment '{}'", number(), name);
    });
  }
  Result<Buffer> bytes = store_->read(key_of(field, found->file), found->offset, found->size);
  if (!bytes) return fail(explain(field, bytes.error()));
  if (bytes->size() != found->size || checksum(bytes->span()) != found->checksum) {
    return fail(Code::kCorrupt, "attachment '{}' in {} is damaged", name, key_of(field, found->file));
  }
  return bytes;
}

// A static field is in the run's first step, which stays.
bool Step::is_dropped(const FieldResult& field) const {
  return !has_values() && fields_->entry(field.field).manifest == &manifest();
}

std::string Step::key_of(const FieldResult& field, uint32_t file) const {
  const Manifest& holder = *fields_->entry(field.field).manifest;
  return layout::step_file(declaration().id, holder.step, holder.files[file]);
}

// A missing file is either a deletion that overtook this reader, or damage to the store.
Error Step::explain(const Manifest& holder, const Error& error) const {
  if (error.code != Code::kNotFound) return error;
  const std::string step = fmt::format("step {} of {}", number_of(holder), to_string(declaration().id));
  const auto now = read_manifest(*store_, info_->declaration, holder.step);
  const Result<bool> deleted = now.and_then([&](const std::optional<Manifest>& manifest) {
    return manifest ? is_deleted(*store_, *info_, *manifest) : true;
  });
  if (!deleted && !is_damage(deleted.error())) return deleted.error();
  if (deleted.value_or(false)) return {Code::kNotFound, step + " has been deleted"};
  return {Code::kCorrupt, fmt::format("a file of {} is missing: {}", step, error.message)};
}

}  // namespace tp
