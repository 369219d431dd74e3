#include "helper/core/pack_search.hpp"

#include "common/format/layout.hpp"
#include "common/store/results.hpp"

namespace tp {
namespace {

// Those that the holders wrote come first.
std::vector<StoreEntry> unread_packs(std::vector<StoreEntry> files, const SoughtBlocks& sought,
                                     const PacksRead& read) {
  std::erase_if(files, [&](const StoreEntry& file) {
    return !file.is_file_ending(layout::kPackSuffix) || read.names.contains(file.name);
  });
  std::vector<std::string> prefixes;
  std::ranges::transform(sought.holders, std::back_inserter(prefixes), prefix_of);
  std::partition(files.begin(), files.end(), [&](const StoreEntry& file) {
    return std::ranges::any_of(prefixes, [&](const std::string& one) { return file.name.starts_with(one); });
  });
  return files;
}

}  // namespace

PacksRead read_further_packs(Store& store, const StepName& step, const SoughtBlocks& sought, PacksRead read,
                             size_t most_calls) {
  using Outcome = PacksRead::Outcome;
  const auto has_all = [&] {
    return std::ranges::all_of(sought.keys, [&](const RecordKey& key) { return read.has(key); });
  };
  const Result<std::vector<StoreEntry>> files = store.list(layout::step_folder(step.run, step.step));
  read.outcome = files || files.error().code == Code::kNotFound ? Outcome::kLacksSome : Outcome::kUnreadable;
  read.calls = 2;  // With the one for the manifest.
  for (const StoreEntry& pack : unread_packs(files.value_or(std::vector<StoreEntry>()), sought, read)) {
    if (read.calls == most_calls && read.outcome != Outcome::kUnreadable) read.outcome = Outcome::kUnfinished;
    if (read.calls == most_calls || has_all()) break;
    ++read.calls;
    const auto index = read_pack_index(store, layout::step_file(step.run, step.step, pack.name));
    if (!index && index.error().code != Code::kCorrupt) read.outcome = Outcome::kUnreadable;
    if (!index) continue;
    read.names.insert(pack.name);
    for (const PackEntry& entry : *index) read.records.insert({entry.header.slot, entry.header.digest});
  }
  if (!has_all()) {
    const Result<bool> is_published = has_file(store, layout::manifest(step.run, step.step));
    read.is_published = is_published.value_or(false);
    if (!is_published) read.outcome = Outcome::kUnreadable;
  }
  if (has_all()) read.outcome = Outcome::kHasAll;
  return read;
}

}  // namespace tp
