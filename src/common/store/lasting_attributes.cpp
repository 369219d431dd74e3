#include "common/store/lasting_attributes.hpp"

#include "common/base/fork_lock.hpp"
#include "common/format/layout.hpp"
#include "common/store/packed_parts.hpp"
#include "common/store/results.hpp"
#include "common/store/step_numbers.hpp"

namespace tp {
namespace {

constexpr size_t kMostAttributeLayers = 64;
// Of an empty file beside each file of changes. Without it, a lost one would bring older values back.
constexpr const char* kWitnessSuffix = ".written";

void lay_over(StepAttributes& under, const StepAttributes& over) {
  for (const auto& [owner, attributes] : over) {
    for (const auto& [name, value] : attributes) under[owner][name] = value;
  }
}

StepAttributes flatten_layers(const AttributeHistory::Layers& layers) {
  StepAttributes all;
  for (const auto& [step, layer] : layers) lay_over(all, layer->attributes);
  return all;
}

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
  const Result<std::vector<StoreEntry>> files = store.list(layout::step_folder(run, step));
  if (!files) return fail(files.error());
  for (const StoreEntry& file : *files) {
    if (wanted.empty() || !file.name.ends_with(".pack")) continue;
    const Result<PartSum> sum = read_attributes_of_pack(store, layout::step_file(run, step, file.name));
    if (!sum && !is_damage(sum.error())) return fail(sum.error());
    if (!sum) continue;
    for (const GivenAttributes& given : sum->attributes) take_wanted(given.attributes, wanted, values);
  }
  return {};
}

}  // namespace

uint16_t AttributeChanges::format_version() const {
  for (const auto& [owner, named] : attributes) {
    if (std::ranges::count(named, withdrawal(), &Attributes::value_type::second) > 0) return 2;
  }
  return 1;
}

Result<AttributeChanges> decode_attribute_changes(StepIndex step, ByteSpan bytes) {
  Result<AttributeChanges> changes = unwrap<AttributeChanges>(FileKind::kAttributes, bytes);
  if (!changes) return changes;
  if (changes->earlier.size() > kMostAttributeLayers ||
      std::ranges::any_of(changes->earlier, [&](StepIndex earlier) { return earlier >= step; }))
    return fail(Code::kCorrupt, "it builds on impossible steps");
  for (auto [owner, attributes] : changes->attributes) {
    std::erase_if(attributes, [gone = withdrawal()](const auto& one) { return one.second == gone; });
    if (const Result<> sound = check_attributes(attributes); !sound)
      return fail(Error{Code::kCorrupt, sound.error().message});
  }
  return changes;
}

Result<> note_attributes(Store& store, const RunId& run, StepIndex step, const StepAttributes& given,
                         bool are_all) {
  Result<AttributeHistory::Stack> stack;
  if (step > 0) stack = AttributeHistory(store, run).stack_at(step - 1);
  if (!stack) return fail(stack.error());
  AttributeHistory::Layers& layers = stack->layers;
  StepAttributes held = flatten_layers(layers);
  AttributeChanges changes;
  // Readers must go on hearing of the damage, and find all again if the file is restored.
  if (stack->damage) changes.earlier.push_back(stack->damage->first);
  for (const auto& [owner, attributes] : given) {
    for (const auto& [name, value] : attributes) {
      const auto known = held[owner].find(name);
      if (known == held[owner].end() || known->second != value) changes.attributes[owner][name] = value;
    }
    for (const auto& [name, value] : held[owner]) {
      if (are_all && !attributes.contains(name) && value != withdrawal())
        changes.attributes[owner][name] = withdrawal();
    }
  }
  if (changes.attributes.empty()) return {};
  // Each layer is over twice as large as the next. So they are few, and a small change rewrites little.
  while (!layers.empty() &&
         serialize(layers.rbegin()->second->attributes).size() <= 2 * serialize(changes.attributes).size()) {
    StepAttributes both = layers.extract(std::prev(layers.end())).mapped()->attributes;
    lay_over(both, changes.attributes);
    changes.attributes = std::move(both);
  }
  for (const auto& [earlier, layer] : layers) changes.earlier.push_back(earlier);
  const std::string key = layout::attributes(run, step);
  return create_lasting_file(store, run, key, wrap(FileKind::kAttributes, changes)).and_then([&] {
    return create_lasting_file(store, run, key + kWitnessSuffix, {});
  });
}

Result<StepAttributes> recall_attributes(Store& store, const RunId& run, StepIndex published,
                                         const RepeatedAttributes& repeated) {
  std::map<StepIndex, RepeatedAttributes, std::greater<>> by_step;
  for (const auto& one : repeated) {
    if (one.second.sent < published) by_step[one.second.sent].insert(one);
  }
  AttributeHistory history(store, run);
  StepAttributes values;
  for (auto& [step, wanted] : by_step) {
    const Result<AttributeHistory::Stack> stack = history.stack_at(step);
    if (!stack) return fail(stack.error());
    take_wanted(flatten_layers(stack->layers), wanted, values);
    if (const Result<> read = take_wanted_from_packs(store, run, step, wanted, values); !read)
      return fail(read.error());
  }
  return values;
}

Result<> AttributeHistory::load(StepIndex step, Layers& layers) {
  if (const std::lock_guard lock(fork_lock()); recent_.contains(step)) layers[step] = recent_.at(step);
  if (layers.contains(step)) return {};
  const std::string key = layout::attributes(run_, step);
  const Result<Buffer> bytes = store_.read_all(key);
  if (!bytes) return fail(bytes.error());
  Result<AttributeChanges> changes = decode_attribute_changes(step, bytes->span());
  if (!changes) return fail(Code::kCorrupt, "{}: {}", key, changes.error().message);
  layers[step] = std::make_shared<const AttributeChanges>(std::move(*changes));
  return {};
}

// The step's own file comes first, so that a run which changes something in every step is never listed.
Result<std::optional<StepIndex>> AttributeHistory::last_change(StepIndex step, Layers& read) {
  const auto last_among = [&](const std::vector<StepIndex>& changes) {
    const auto after = std::ranges::upper_bound(changes, step);
    return after == changes.begin() ? std::nullopt : std::optional(*std::prev(after));
  };
  if (const std::lock_guard lock(fork_lock()); step < listed_) return last_among(changes_);
  const Result<> own = load(step, read);
  if (own || own.error().code == Code::kCorrupt) return step;
  if (own.error().code != Code::kNotFound) return fail(own.error());
  return store_.list(layout::attribute_folder(run_)).map([&](const std::vector<StoreEntry>& files) {
    const std::lock_guard lock(fork_lock());
    changes_.clear();
    for (const StoreEntry& file : files) {
      const auto changed = layout::number_in(file.name.substr(0, file.name.find(kWitnessSuffix)));
      if (changed && !file.is_folder) changes_.push_back(*changed);
    }
    listed_ = step + 1;
    return last_among(changes_);
  });
}

Result<AttributeHistory::Stack> AttributeHistory::stack_at(StepIndex step) {
  Stack stack;
  const Result<std::optional<StepIndex>> last = last_change(step, stack.layers);
  if (!last) return fail(last.error());
  for (std::optional<StepIndex> next = *last; next;) {
    Result<> loaded = load(*next, stack.layers);
    if (!loaded && loaded.error().code == Code::kNotFound)
      loaded = fail(Code::kCorrupt, "attributes of {} are lost: {}", to_string(run_), loaded.error().message);
    if (!loaded && loaded.error().code != Code::kCorrupt) return fail(loaded.error());
    if (!loaded) {
      stack.damage = {*next, loaded.error()};
      break;
    }
    const std::vector<StepIndex>& earlier = stack.layers.at(*next)->earlier;
    next = earlier.empty() ? std::nullopt : std::optional(earlier.back());
  }
  const std::lock_guard lock(fork_lock());
  recent_ = stack.layers;
  return stack;
}

Result<StepAttributes> AttributeHistory::at(StepIndex step) {
  return stack_at(step).and_then([](const Stack& stack) -> Result<StepAttributes> {
    if (stack.damage) return fail(stack.damage->second);
    return flatten_layers(stack.layers);
  });
}

}  // namespace tp
