#include "results/reader/step_fields.hpp"

#include <nlohmann/json.hpp>

#include "common/base/fork_lock.hpp"
#include "common/format/axes.hpp"
#include "common/format/layout.hpp"
#include "common/format/step_index.hpp"

namespace tp {
namespace {

// Nothing has refused an array that the coordinates of its axes do not fit. It keeps its origin and spacing.
void link_what_fits(std::span<FieldSpec> fields, std::span<const StepFields::Entry> entries) {
  std::map<std::string, FieldSpec*> arrays;
  for (size_t id = 0; id < fields.size(); ++id) {
    if (entries[id].kind == ArrayKind::kBoxes) arrays[fields[id].name] = &fields[id];
  }
  for (const auto& [name, field] : arrays) {
    std::vector<FieldSpec*> group{field};
    for (const FieldAxis& axis : axes_of(*field)) {
      const auto line = arrays.find(axis.name);
      if (line != arrays.end() && line->second != field && line->second->is_static)
        group.push_back(line->second);
    }
    std::vector<FieldSpec> linked(group.size());
    std::ranges::transform(group, linked.begin(), [](const FieldSpec* member) { return *member; });
    if (!link_coordinates(linked)) continue;
    for (size_t i = 0; i < group.size(); ++i) *group[i] = std::move(linked[i]);
  }
}

// What all levels of a field have in common.
auto nature_of(const StepFields::Entry& entry) {
  const WholeStep& whole = *entry.manifest->whole;
  const FieldSpec& form = whole.forms[whole.fields[entry.position].form];
  return std::tuple(entry.kind, form.dtype, form.rank());
}

// The coordinates may be in another step, so a whole step's features are found as if its grid were even.
void restate_features_in_cells(const FieldSpec& field, std::string& analysis_json) {
  using Json = nlohmann::ordered_json;
  Json analysis = Json::parse(analysis_json, nullptr, false);
  if (!analysis.contains("features") || !analysis["features"].contains("regions")) return;
  const auto restate = [&](Json& entry) {
    if (!entry.is_object()) return;
    size_t axis = 3 - field.dimensions;
    for (const Json& place : entry.value("centroid", Json())) {
      if (axis < 3 && place.is_number())
        entry["mean_index"].push_back((place.get<double>() - field.origin[axis]) / field.spacing[axis]);
      ++axis;
    }
    for (const char* key : {"volume", "mass", "centroid"}) entry.erase(key);
  };
  restate(analysis["features"]);
  for (Json& region : analysis["features"]["regions"]) restate(region);
  analysis_json = analysis.dump();
}

}  // namespace

StepFields::StepFields(const std::shared_ptr<const RunInfo>& run, SharedManifest own, SharedManifest first)
    : own_(std::move(own)), first_(std::move(first)), declaration_(run, &run->declaration) {
  if (own_->whole) {
    list_whole_step(run->declaration);
    return;
  }
  entries_.resize(declaration_->fields.size());
  for (const auto& [manifest, is_first] : {std::pair(own_.get(), false), std::pair(first_.get(), true)}) {
    for (uint32_t position = 0; manifest != nullptr && position < manifest->fields.size(); ++position) {
      const FieldResult& result = manifest->fields[position];
      if (spec(result.field).is_static == is_first)
        entries_[result.field] = {.manifest = manifest, .position = position, .error = result.error};
    }
  }
}

void StepFields::list_whole_step(const Declaration& run) {
  std::map<std::string_view, std::map<uint32_t, Entry>> by_name;
  for (const Manifest* manifest : {own_.get(), first_ && own_->step > 0 ? first_.get() : nullptr}) {
    for (uint32_t position = 0; manifest != nullptr && position < manifest->whole->fields.size();
         ++position) {
      const WholeField& field = manifest->whole->fields[position];
      if (manifest != own_.get() && !manifest->whole->forms[field.form].is_static) continue;
      // Earlier releases published steps whose rows a static column does not fit.
      if (manifest != own_.get() && field.kind == ArrayKind::kRows &&
          own_->whole->column_unlike(field) != nullptr)
        continue;
      std::map<uint32_t, Entry>& levels = by_name[field.name];
      const Entry entry{manifest, position, field.kind, field.level, field.error, field.mark};
      // The step's own hides a static one on its level, and on all if the two cannot be levels of one field.
      if (levels.empty() || nature_of(levels.begin()->second) == nature_of(entry))
        levels.emplace(field.level, entry);
    }
  }
  const auto add = [this](const Entry& entry, std::vector<FieldSpec>& specs) {
    const WholeStep& whole = *entry.manifest->whole;
    specs.push_back(whole.spec_of(whole.fields[entry.position]));
    entries_.push_back(entry);
  };
  Declaration declaration = run;
  for (const auto& [name, levels] : by_name) add(levels.begin()->second, declaration.fields);
  for (const auto& [name, levels] : by_name) {
    for (auto level = std::next(levels.begin()); level != levels.end(); ++level) add(level->second, finer_);
  }
  link_what_fits(declaration.fields, entries_);
  declaration_ = std::make_shared<const Declaration>(std::move(declaration));
  loaded_ = std::make_shared<std::map<uint32_t, FieldResult>>();
  // A summary has its results at hand.
  for (uint32_t id = 0; !own_->fields.empty() && id < entries_.size(); ++id) {
    if (entries_[id].manifest != own_.get()) continue;
    loaded_->emplace(id, own_->fields[entries_[id].position]).first->second.field = id;
  }
}

const FieldSpec& StepFields::spec(uint32_t id) const {
  const std::vector<FieldSpec>& coarsest = declaration_->fields;
  return id < coarsest.size() ? coarsest[id] : finer_[id - coarsest.size()];
}

std::vector<uint32_t> StepFields::ids_of(std::string_view name) const {
  std::vector<uint32_t> ids;
  size_t before = 0;
  for (const std::vector<FieldSpec>* specs : {&declaration_->fields, &finer_}) {
    for (const FieldSpec& found : std::ranges::equal_range(*specs, name, std::less<>(), &FieldSpec::name)) {
      const auto id = static_cast<uint32_t>(before + (&found - specs->data()));
      if (entries_[id].manifest != nullptr) ids.push_back(id);
    }
    before += specs->size();
  }
  return ids;
}

const FieldResult* StepFields::loaded(uint32_t id) const {
  if (!loaded_) return &entries_[id].manifest->fields[entries_[id].position];
  const std::lock_guard lock(fork_lock());
  const auto found = loaded_->find(id);
  return found == loaded_->end() ? nullptr : &found->second;
}

const FileRange& StepFields::section(uint32_t id) const {
  return entries_[id].manifest->whole->fields[entries_[id].position].section;
}

Result<> StepFields::fetch(Store& store, std::span<const uint32_t> neighbours) const {
  const Manifest& manifest = *entries_[neighbours.front()].manifest;
  const std::string key =
      layout::step_file(declaration_->id, manifest.step, manifest.files[manifest.whole->index_file]);
  const uint64_t start = section(neighbours.front()).offset;
  const Result<Buffer> bytes = store.read(key, start, section(neighbours.back()).end() - start);
  if (!bytes) return fail(bytes.error());
  if (start + bytes->size() < section(neighbours.back()).end())
    return fail(Code::kCorrupt, "{} is cut short", key);
  for (const uint32_t id : neighbours) {
    Result<FieldResult> result = decode_index_section(
        manifest, entries_[id].position, bytes->span().subspan(section(id).offset - start, section(id).size));
    if (!result) return fail(Code::kCorrupt, "{}: {}", key, result.error().message);
    result->field = id;
    if (spec(id).features_above && is_stretched(spec(id)))
      restate_features_in_cells(spec(id), result->analysis_json);
    const std::lock_guard lock(fork_lock());
    loaded_->try_emplace(id, std::move(*result));
  }
  return {};
}

Result<std::vector<const FieldResult*>> StepFields::load(Store& store, std::span<const uint32_t> ids) const {
  constexpr uint64_t kMostRequestBytes = uint64_t{8} << 20;
  std::vector<uint32_t> lacking(ids.begin(), ids.end());
  std::erase_if(lacking, [this](uint32_t id) { return loaded(id) != nullptr; });
  for (std::span<const uint32_t> rest = lacking; !rest.empty();) {
    size_t count = 1;
    while (count < rest.size() && entries_[rest[count]].manifest == entries_[rest.front()].manifest &&
           section(rest[count]).offset >= section(rest[count - 1]).end() &&
           section(rest[count]).end() - section(rest.front()).offset <= kMostRequestBytes)
      ++count;
    if (const Result<> fetched = fetch(store, rest.first(count)); !fetched) return fail(fetched.error());
    rest = rest.subspan(count);
  }
  std::vector<const FieldResult*> results(ids.size());
  std::ranges::transform(ids, results.begin(), [this](uint32_t id) { return loaded(id); });
  return results;
}

StepFields StepFields::with(const StepAttributes& attributes) const {
  const auto add = [&](const std::string& owner, Attributes& to) {
    if (!attributes.contains(owner)) return;
    for (const auto& [name, value] : attributes.at(owner)) {
      to.erase(name);
      if (value != withdrawal()) to.emplace(name, value);
    }
  };
  StepFields described = *this;
  Declaration declaration = *declaration_;
  add("", declaration.attributes);
  for (FieldSpec& field : declaration.fields) add(field.name, field.attributes);
  for (FieldSpec& field : described.finer_) add(field.name, field.attributes);
  described.declaration_ = std::make_shared<const Declaration>(std::move(declaration));
  return described;
}

}  // namespace tp
