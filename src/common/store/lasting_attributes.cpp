#include "common/store/lasting_attributes.hpp"

#include "common/base/fork_lock.hpp"
#include "common/format/layout.hpp"
#include "common/store/packed_parts.hpp"
#include "common/store/results.hpp"
#include "common/store/step_numbers.hpp"

namespace tp {
namespace {

constexpr size_t kMostAttributeLayers = 64;
// Attributes with new names pile up without limit, so a helper never has all of a run's in memory.
constexpr uint64_t kMostMergedBytes = 16 * kMaxAttributeBytes;
constexpr uint64_t kMostComparedBytes = 2 * kMostMergedBytes;  // A value that lies deeper is stored again.
// Of an empty file beside each file of changes. Without it, a lost one would bring older values back.
constexpr const char* kWitnessSuffix = ".written";

uint64_t memory_of(const StepAttributes& all) {
  uint64_t bytes = 0;
  for (const auto& [owner, attributes] : all) {
    bytes += size_in_bytes(attributes) + attributes.size() * sizeof(Attributes::value_type);
    for (const auto& [name, value] : attributes) bytes += value.texts.size() * sizeof(std::string);
  }
  return bytes;
}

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

void lay_under(StepAttributes& over, const StepAttributes& under, const AttributeHistory::Filter& is_wanted) {
  for (const auto& [owner, attributes] : under) {
    for (const auto& [name, value] : attributes) {
      if (is_wanted(owner, name)) over[owner].try_emplace(name, value);
    }
  }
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
  const auto is_given = [&](const std::string& owner, const std::string& name) {
    return given.contains(owner) && (are_all || given.at(owner).contains(name));
  };
  AttributeHistory::Layers layers;  // The newest, which may be merged.
  StepAttributes held;
  AttributeChanges changes;
  uint64_t bytes = 0;
  const uint64_t most_merged = std::max(kMostMergedBytes, memory_of(given));  // They may replace as many.
  const auto take = [&](StepIndex earlier, const AttributeHistory::Layer& layer) {
    lay_under(held, layer->attributes, is_given);
    bytes += layer->memory;
    bytes <= most_merged ? void(layers[earlier] = layer) : changes.earlier.push_back(earlier);
    return bytes < kMostComparedBytes;
  };
  const Result<AttributeHistory::Damage> damage =
      step > 0 ? AttributeHistory(store, run).walk(step - 1, take) : AttributeHistory::Damage();
  if (!damage) return fail(damage.error());
  // Readers must go on hearing of the damage, and find all again if the file is restored.
  if (*damage) changes.earlier.push_back((*damage)->first);
  changes.earlier.resize(std::min<size_t>(changes.earlier.size(), 1));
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
  while (!layers.empty() && layers.rbegin()->second->memory <= 2 * memory_of(changes.attributes)) {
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
  if (by_step.empty()) return values;
  const auto is_repeated = [&](const std::string& owner, const std::string& name) {
    return repeated.contains({owner, name});
  };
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

Result<> AttributeHistory::load(StepIndex step, Layers& layers) {
  if (const std::lock_guard lock(fork_lock()); recent_.contains(step)) layers[step] = recent_.at(step);
  if (layers.contains(step)) return {};
  const std::string key = layout::attributes(run_, step);
  const Result<Buffer> bytes = store_.read_all(key);
  if (!bytes) return fail(bytes.error());
  Result<AttributeChanges> changes = decode_attribute_changes(step, bytes->span());
  if (!changes) return fail(Code::kCorrupt, "{}: {}", key, changes.error().message);
  changes->memory = memory_of(changes->attributes);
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

Result<AttributeHistory::Damage> AttributeHistory::walk(
    StepIndex step, const std::function<bool(StepIndex, const Layer&)>& take) {
  Layers read;
  const Result<std::optional<StepIndex>> last = last_change(step, read);
  if (!last) return fail(last.error());
  for (std::optional<StepIndex> next = *last; next; read.clear()) {
    Result<> loaded = load(*next, read);
    if (!loaded && loaded.error().code == Code::kNotFound)
      loaded = fail(Code::kCorrupt, "attributes of {} are lost: {}", to_string(run_), loaded.error().message);
    if (!loaded && loaded.error().code != Code::kCorrupt) return fail(loaded.error());
    if (!loaded) return Damage({*next, loaded.error()});
    const Layer& layer = read.at(*next);
    next =
        !take(*next, layer) || layer->earlier.empty() ? std::nullopt : std::optional(layer->earlier.back());
  }
  return Damage();
}

Result<StepAttributes> AttributeHistory::intact_at(StepIndex step, const Filter& is_wanted) {
  StepAttributes found;
  const auto take = [&](StepIndex /*earlier*/, const Layer& layer) {
    lay_under(found, layer->attributes, is_wanted);
    return true;
  };
  return walk(step, take).map([&](const Damage& /*passed_over*/) { return std::move(found); });
}

Result<AttributeHistory::Stack> AttributeHistory::stack_at(StepIndex step) {
  Layers layers;
  uint64_t bytes = 0;
  const Result<Damage> damage = walk(step, [&](StepIndex earlier, const Layer& layer) {
    layers[earlier] = layer;
    return (bytes += layer->memory) <= most_bytes_;
  });
  if (!damage) return fail(damage.error());
  if (bytes > most_bytes_)
    return fail(Code::kInvalid, "the attributes of {} have piled up to over {} MiB", to_string(run_),
                most_bytes_ >> 20);
  const std::lock_guard lock(fork_lock());
  recent_ = layers;
  return Stack{std::move(layers), *damage};
}

Result<StepAttributes> AttributeHistory::at(StepIndex step) {
  return stack_at(step).and_then([](const Stack& stack) -> Result<StepAttributes> {
    if (stack.damage) return fail(stack.damage->second);
    return flatten_layers(stack.layers);
  });
}

}  // namespace tp
