#include "helper/publish/repeated_attributes.hpp"

#include "common/format/layout.hpp"
#include "common/store/lasting_attributes.hpp"
#include "common/store/packed_parts.hpp"
#include "common/store/results.hpp"
#include "common/store/step_listing.hpp"

namespace tp {
namespace {

// Moves those of `wanted` that `source` has to `values`.
void take_wanted(const StepAttributes& source, RepeatedAttributes& wanted, StepAttributes& values) {
  for (const auto& [owner, attributes] : source) {
    for (const auto& [name, value] : attributes) {
      const auto one = wanted.find({owner, name});
      if (one == wanted.end() || one->second.digest != digest_of_attribute(value)) continue;
      values[owner][name] = value;
      wanted.erase(one);
    }
  }
}

Result<PartSum> read_attributes_of_pack(Store& store, const std::string& key) {
  return read_pack_index(store, key).and_then([&](const std::vector<PackEntry>& entries) {
    std::vector<const PackEntry*> parts;
    for (const PackEntry& entry : entries) {
      if (entry.header.part) parts.push_back(&entry);
    }
    return parts.empty() ? PartSum() : read_part_sum(store, key, parts, {.until = ""});
  });
}

// A value that was disputed is only in the step's packs.
Result<> take_wanted_from_packs(Store& store, const RunId& run, StepIndex step, RepeatedAttributes& wanted,
                                StepAttributes& values) {
  if (wanted.empty()) return {};
  const Result<PartialListing> files = list_answering(store, layout::step_folder(run, step));
  if (!files) return fail(files.error());
  for (const StoreEntry& file : files->entries) {
    if (wanted.empty() || !file.name.ends_with(".pack")) continue;
    const Result<PartSum> sum = read_attributes_of_pack(store, layout::step_file(run, step, file.name));
    if (!sum && !is_damage(sum.error())) return fail(sum.error());
    if (!sum) continue;
    for (const GivenAttributes& given : sum->attributes) take_wanted(given.attributes, wanted, values);
  }
  const std::optional<Error>& away = files->away;
  return away && !wanted.empty() ? fail(*away) : Result<>();
}

}  // namespace

Result<StepAttributes> recall_attributes(Store& store, const RunId& run, StepIndex published,
                                         const RepeatedAttributes& repeated) {
  std::map<StepIndex, RepeatedAttributes, std::greater<>> by_step;
  for (const auto& one : repeated) {
    if (one.second.sent < published) by_step[one.second.sent].insert(one);
  }
  AttributeHistory history(store, run);
  StepAttributes values;
  if (by_step.empty()) return values;
  const auto is_repeated = [&](const AttributeName& name) { return repeated.contains(name); };
  // Most still hold, and only those are sure to outlast the step that sent them.
  const Result<StepAttributes> newest = history.intact_at(published - 1, is_repeated);
  if (!newest) return fail(newest.error());
  for (auto& [step, wanted] : by_step) {
    take_wanted(*newest, wanted, values);
    if (wanted.empty()) continue;
    const Result<StepAttributes> then = history.intact_at(step, is_repeated);
    if (!then) return fail(then.error());
    take_wanted(*then, wanted, values);
    if (const Result<> read = take_wanted_from_packs(store, run, step, wanted, values); !read)
      return fail(read.error());
  }
  return values;
}

}  // namespace tp
