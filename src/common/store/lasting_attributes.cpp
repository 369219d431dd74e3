#include "common/store/lasting_attributes.hpp"

#include <set>

#include "common/base/fork_lock.hpp"
#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "common/store/run_notes.hpp"
#include "common/store/step_numbers.hpp"

namespace tp {
namespace {

constexpr uint64_t kLeastBytesOfAValueFile = 4096;  // A file takes a block of the disk.
// Short attributes with new names pile up without limit, so a helper never has all of a run's in memory.
constexpr uint64_t kMostMergedBytes = 16 * kMaxAttributeBytes;
constexpr uint64_t kMostComparedBytes = 2 * kMostMergedBytes;  // A value that lies deeper is stored again.

bool has_value(const AttributeEntry& entry, const Attribute& value) {
  const auto* file = std::get_if<ValueFile>(&entry);
  return file != nullptr ? file->digest == digest_of_attribute(value) : std::get<Attribute>(entry) == value;
}

// `held` has what held before of the attributes that are given, or of all that their owners have.
AttributeEntries changes_among(const StepAttributes& given, AttributeEntries held) {
  AttributeEntries changes;
  for (const auto& [owner, attributes] : given) {
    for (const auto& [name, value] : attributes) {
      const auto known = held.extract({owner, name});
      if (!known || !has_value(known.mapped(), value)) changes[{owner, name}] = value;
    }
  }
  for (const auto& [name, entry] : held) {
    if (entry != AttributeEntry(withdrawal())) changes[name] = withdrawal();
  }
  return changes;
}

using ValueFiles = std::map<std::string, Buffer>;  // By key.

void set_long_values_apart(const RunId& run, StepIndex step, AttributeEntries& entries, ValueFiles& files) {
  for (auto& [name, entry] : entries) {
    const auto* value = std::get_if<Attribute>(&entry);
    if (value == nullptr || memory_of(*value) < kLeastBytesOfAValueFile) continue;
    const ValueFile file{step, digest_of_attribute(*value), memory_of(*value)};
    files[key_of_value(run, file)] = wrap(FileKind::kAttributeValue, *value);
    entry = file;
  }
}

Result<> write_layer(Store& store, const RunId& run, StepIndex step, const AttributeLayer& layer,
                     const ValueFiles& values) {
  const std::vector<std::pair<std::string, Buffer>> files(values.begin(), values.end());
  const auto create = [&](size_t at) {
    return create_lasting_file(store, run, files[at].first, files[at].second);
  };
  return store.overlap(files.size(), create)
      .and_then([&] {
        return create_lasting_file(store, run, layout::attributes(run, step), encode_attribute_layer(layer));
      })
      .and_then([&] { return create_lasting_file(store, run, key_of_witness(run, step), {}); });
}

struct NeededFiles {
  std::set<StepIndex> layers;
  std::set<std::string> values;  // Their keys.
};

// Nothing if a layer cannot be read, since that may have named any file.
Result<std::optional<NeededFiles>> files_needed_by(Store& store, const RunId& run, StepIndex step) {
  NeededFiles needed;
  std::set<AttributeName> seen;
  const auto take = [&](StepIndex earlier, const AttributeHistory::Layer& layer) {
    needed.layers.insert(earlier);
    for (const auto& [name, entry] : layer->entries) {
      const auto* file = std::get_if<ValueFile>(&entry);
      if (seen.insert(name).second && file != nullptr) needed.values.insert(key_of_value(run, *file));
    }
    return true;
  };
  return AttributeHistory(store, run).walk(step, take).map([&](const AttributeHistory::Damage& damage) {
    return damage ? std::nullopt : std::optional(std::move(needed));
  });
}

// No later step needs a file of those steps unless `kept` does.
//
// Of the layers that go in a row, the first leaves its witness. So a reader that still has one of their steps
// finds its attributes lost, and does not take those of an earlier step for them.
Result<uint64_t> prune_range(Store& store, const RunId& run, std::span<const StoreEntry> files,
                             const StepRange& deleted, StepIndex kept) {
  using enum AttributeFile::Kind;
  const std::string folder = layout::attribute_folder(run);
  const Result<std::optional<NeededFiles>> needed = files_needed_by(store, run, kept);
  if (!needed || !*needed) return needed.map([](const auto& /*unknown*/) { return uint64_t{0}; });
  uint64_t freed = 0;
  StepIndex gap = kMaxSteps;  // The first of the layers that go in a row, if any do.
  for (const StoreEntry& entry : files) {
    const std::optional<AttributeFile> file = attribute_file_named(entry.name);
    if (!file || entry.is_folder || !deleted.has(file->step)) continue;
    const std::string key = folder + '/' + entry.name;
    if (file->kind == kValue) {
      if ((*needed)->values.contains(key)) continue;
    } else if ((*needed)->layers.contains(file->step)) {
      gap = kMaxSteps;
      continue;
    } else if (gap == kMaxSteps) {
      gap = file->step;
    }
    if (file->kind == kWitness && gap == file->step) continue;
    if (const Result<> removed = store.remove(key); !removed) return fail(removed.error());
    freed += entry.size;
  }
  return freed;
}

Error lost_attributes(const RunId& run, const Error& error) {
  if (error.code != Code::kNotFound) return error;
  return {Code::kCorrupt, fmt::format("attributes of {} are lost: {}", to_string(run), error.message)};
}

}  // namespace

Result<> note_attributes(Store& store, const RunId& run, StepIndex step, const StepAttributes& given,
                         bool are_all) {
  AttributeHistory::Layers layers;  // The newest, which may be merged.
  AttributeEntries held;
  AttributeLayer changes;
  uint64_t bytes = 0;
  const auto take = [&](StepIndex earlier, const AttributeHistory::Layer& layer) {
    for (const auto& [name, entry] : layer->entries) {
      const auto owner = given.find(name.first);
      if (owner != given.end() && (are_all || owner->second.contains(name.second)))
        held.try_emplace(name, entry);
    }
    bytes += memory_of(layer->entries);
    bytes <= kMostMergedBytes ? void(layers[earlier] = layer) : changes.earlier.push_back(earlier);
    return bytes < kMostComparedBytes;
  };
  const Result<AttributeHistory::Damage> damage =
      step > 0 ? AttributeHistory(store, run).walk(step - 1, take) : AttributeHistory::Damage();
  if (!damage) return fail(damage.error());
  // Readers must go on hearing of the damage, and find all again if the file is restored.
  if (*damage) changes.earlier.push_back((*damage)->first);
  changes.earlier.resize(std::min<size_t>(changes.earlier.size(), 1));
  changes.entries = changes_among(given, std::move(held));
  if (changes.entries.empty()) return {};
  if (!are_all && changes.entries.contains({kFieldOfPath, kAttributeOfPath})) {
    const Result<> noted = note_path(store, run, step, given.at(kFieldOfPath).at(kAttributeOfPath).text);
    if (!noted) return noted;
  }
  ValueFiles values;
  set_long_values_apart(run, step, changes.entries, values);
  // Each layer is over twice as large as the next. So they are few, and a small change rewrites little.
  while (!layers.empty() && memory_of(layers.rbegin()->second->entries) <= 2 * memory_of(changes.entries)) {
    const AttributeHistory::Layer under = layers.extract(std::prev(layers.end())).mapped();
    changes.entries.insert(under->entries.begin(), under->entries.end());
    set_long_values_apart(run, step, changes.entries, values);  // Earlier releases kept them in the layers.
  }
  for (const auto& [earlier, layer] : layers) changes.earlier.push_back(earlier);
  return write_layer(store, run, step, changes, values);
}

Result<uint64_t> prune_attributes(Store& store, const RunId& run, std::span<const StepRange> just_deleted) {
  const Result<std::vector<StoreEntry>> files = store.list(layout::attribute_folder(run));
  if (!files) return fail(files.error());
  if (files->empty()) return 0;
  const Result<Marks> marks = read_marks(store, run);
  if (!marks) return fail(marks.error());
  uint64_t freed = 0;
  for (const StepRange& deleted : marks->deleted) {
    if (std::ranges::none_of(just_deleted, [&](const StepRange& steps) { return deleted.has(steps.from); }))
      continue;
    const Result<uint64_t> bytes =
        has_file(store, layout::manifest(run, deleted.to)).and_then([&](bool has_next) {
          return prune_range(store, run, *files, deleted, has_next ? deleted.to : deleted.to - 1);
        });
    if (!bytes) return bytes;
    freed += *bytes;
  }
  return freed;
}

Result<> AttributeHistory::load(StepIndex step, Layers& layers) {
  if (const std::lock_guard lock(fork_lock()); recent_.contains(step)) layers[step] = recent_.at(step);
  if (layers.contains(step)) return {};
  const std::string key = layout::attributes(run_, step);
  const Result<Buffer> bytes = store_.read_all(key);
  if (!bytes) return fail(bytes.error());
  Result<AttributeLayer> layer = decode_attribute_layer(step, bytes->span());
  if (!layer) return fail(Code::kCorrupt, "{}: {}", key, layer.error().message);
  layers[step] = std::make_shared<const AttributeLayer>(std::move(*layer));
  return {};
}

Result<Attribute> AttributeHistory::value_of(const AttributeName& name, const AttributeEntry& entry,
                                             Values& read) {
  const auto* file = std::get_if<ValueFile>(&entry);
  if (file == nullptr) return std::get<Attribute>(entry);
  if (const std::lock_guard lock(fork_lock()); recent_values_.contains(*file))
    read[*file] = recent_values_.at(*file);
  if (!read.contains(*file)) {
    const std::string key = key_of_value(run_, *file);
    const Result<Buffer> bytes = store_.read_all(key);
    if (!bytes) return fail(lost_attributes(run_, bytes.error()));
    Result<Attribute> value = decode_attribute_value(name, *file, bytes->span());
    if (!value) return fail(Code::kCorrupt, "{}: {}", key, value.error().message);
    read[*file] = std::make_shared<const Attribute>(std::move(*value));
  }
  return *read.at(*file);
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
      const std::optional<AttributeFile> found = attribute_file_named(file.name);
      if (found && found->kind != AttributeFile::Kind::kValue && !file.is_folder)
        changes_.push_back(found->step);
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
    const Result<> loaded = load(*next, read).map_error(std::bind_front(lost_attributes, run_));
    if (!loaded && loaded.error().code != Code::kCorrupt) return fail(loaded.error());
    if (!loaded) return Damage({*next, loaded.error()});
    const Layer& layer = read.at(*next);
    next =
        !take(*next, layer) || layer->earlier.empty() ? std::nullopt : std::optional(layer->earlier.back());
  }
  return Damage();
}

Result<StepAttributes> AttributeHistory::intact_at(StepIndex step, const Filter& is_wanted) {
  AttributeEntries wanted;
  const Result<Damage> walked = walk(step, [&](StepIndex /*earlier*/, const Layer& layer) {
    for (const auto& [name, entry] : layer->entries) {
      if (is_wanted(name)) wanted.try_emplace(name, entry);
    }
    return true;
  });
  if (!walked) return fail(walked.error());
  StepAttributes found;
  for (Values read; const auto& [name, entry] : wanted) {
    Result<Attribute> value = value_of(name, entry, read);
    if (!value && value.error().code != Code::kCorrupt) return fail(value.error());
    if (value) found[name.first][name.second] = std::move(*value);
  }
  return found;
}

Result<StepAttributes> AttributeHistory::at(StepIndex step) {
  Layers layers;
  std::map<AttributeName, const AttributeEntry*> live;
  uint64_t bytes = 0;
  const Result<Damage> damage = walk(step, [&](StepIndex earlier, const Layer& layer) {
    layers[earlier] = layer;
    bytes += memory_of(layer->entries);
    for (const auto& [name, entry] : layer->entries) {
      const auto* file = std::get_if<ValueFile>(&entry);
      if (live.try_emplace(name, &entry).second && file != nullptr) bytes += file->memory;
    }
    return bytes <= most_bytes_;
  });
  if (!damage) return fail(damage.error());
  if (bytes > most_bytes_)
    return fail(Code::kInvalid, "the attributes of {} have piled up to over {} MiB", to_string(run_),
                most_bytes_ >> 20);
  if (*damage) return fail((*damage)->second);
  StepAttributes all;
  Values read;
  for (const auto& [name, entry] : live) {
    Result<Attribute> value = value_of(name, *entry, read);
    if (!value) return fail(value.error());
    all[name.first][name.second] = std::move(*value);
  }
  const std::lock_guard lock(fork_lock());
  recent_ = std::move(layers);
  recent_values_ = std::move(read);
  return all;
}

}  // namespace tp
