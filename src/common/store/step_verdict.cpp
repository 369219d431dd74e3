#include "common/store/step_verdict.hpp"

#include <set>

#include "common/format/layout.hpp"
#include "common/store/deletions.hpp"
#include "common/store/manifest_marks.hpp"
#include "common/store/results.hpp"
#include "common/store/step_listing.hpp"

namespace tp {
namespace {

using Listing = std::vector<StoreEntry>;

// How far the manifest points into each of its files.
std::map<uint32_t, uint64_t> least_sizes(const Manifest& manifest) {
  std::map<uint32_t, uint64_t> sizes;
  const auto reach = [&](uint32_t file, uint64_t end) { sizes[file] = std::max(sizes[file], end); };
  for (const FieldResult& field : manifest.fields) {
    for (const StoredBlock& block : field.blocks) {
      uint64_t end = block.offset;
      for (const StoredChunk& chunk : block.chunks) end += chunk.size;
      reach(block.file, end);
    }
  }
  if (manifest.whole) reach(manifest.whole->index_file, manifest.whole->endings.end());
  return sizes;
}

// A manifest gets its mark only once its files have been shown to be there. So a shard that is away or given
// up by now holds up no run. Without the mark, one that is away proves nothing either way.
Result<bool> is_excused(RunFolder& folder, StepIndex step, const std::string& key,
                        const PartialListing& files) {
  const Result<Shards*> shards = folder.shards();
  if (!shards || *shards == nullptr) return shards.map([](Shards* /*none*/) { return false; });
  const ShardId home = (*shards)->home_of(key);
  const std::vector<ShardInfo> known = (*shards)->known();
  const bool is_away = files.unlisted.contains(home);
  if (!is_away && (home >= known.size() || known[home].state != ShardState::kForgotten)) return false;
  const Result<bool> is_marked = has_file(folder, manifest_mark(folder.run(), step));
  return is_marked == false && is_away ? fail(files.away.value_or(Error())) : is_marked;
}

Result<> check_files(RunFolder& folder, const Manifest& manifest, const PartialListing& files) {
  std::map<uint32_t, uint64_t> least = least_sizes(manifest);
  const Listing& listed = files.entries;
  std::set<std::optional<ShardId>> excused;
  for (uint32_t position = 0; position < manifest.files.size(); ++position) {
    const std::string& name = manifest.files[position];
    const auto found = std::ranges::lower_bound(listed, name, {}, &StoreEntry::name);
    if (found != listed.end() && found->name == name && !found->is_folder && found->size >= least[position])
      continue;
    if (shard_in_name(name) && excused.contains(shard_in_name(name))) continue;
    const std::string key = layout::step_file(folder.run(), manifest.step, name);
    const Result<bool> may_lack = is_excused(folder, manifest.step, key, files);
    if (!may_lack) return fail(may_lack.error());
    if (!*may_lack) return damaged(key, "it is missing or cut short");
    excused.insert(shard_in_name(name));
  }
  return {};
}

// A listing of single shards does not show whether the run is still there.
Result<PartialListing> list_step(RunFolder& folder, StepIndex step, const std::optional<Manifest>& manifest) {
  const std::string key = layout::step_folder(folder.run(), step);
  Result<PartialListing> files =
      manifest ? list_beside(folder, key, manifest->files) : list_answering(folder, key);
  if (!files || folder.shards() == nullptr) return files;
  return folder.check().and_then([&] { return std::move(files); });
}

// A run that has only lost its declaration goes on, if the manifest names it.
Result<> check_is_of_run(RunFolder& folder, const Manifest& manifest) {
  const RunId& run = folder.run();
  const std::string key = layout::manifest(run, manifest.step);
  const bool can_tell =
      manifest.run != RunUid::kUnknown && run.uid != RunUid::kUnknown && run.uid != uid_of_earlier_run(run);
  if (can_tell && manifest.run != run.uid) return damaged(key, "it is the manifest of another run");
  const Result<RunInfo> info = read_run_info(folder.whole_store(), run);
  if (!info && info.error().code == Code::kNotFound) return fail(removed_error(run));
  if (!info)
    return info.error().code == Code::kCorrupt && manifest.run == run.uid ? Result<>() : fail(info.error());
  const Result<> fits = check_manifest(info->declaration, manifest);
  return fits ? fits : damaged(key, fits.error().message);
}

}  // namespace

std::vector<std::string> names_other_than(const Listing& files, const std::vector<std::string>& kept) {
  const std::set<std::string_view> named(kept.begin(), kept.end());
  std::vector<std::string> others;
  for (const StoreEntry& file : files) {
    if (!file.is_folder && !named.contains(file.name)) others.push_back(file.name);
  }
  return others;
}

Result<StepVerdict> judge_step(RunFolder& folder, StepIndex step) {
  using enum StepVerdict::Kind;
  const RunId& run = folder.run();
  // The listing shows whether this was the run's own.
  const Result<std::optional<Manifest>> read = read_unchecked_manifest(folder.whole_store(), run, step);
  if (!read && read.error().code == Code::kNotFound) return StepVerdict();
  if (!read && read.error().code != Code::kCorrupt) return fail(read.error());
  static const std::optional<Manifest> kNone;
  const Result<PartialListing> files = list_step(folder, step, read ? *read : kNone);
  if (!files) return fail(files.error());
  Result<> whole = read ? damaged(layout::manifest(run, step), "it is empty, but the step was not deleted")
                        : fail(read.error());
  if (read && *read) {
    const Manifest& manifest = **read;
    whole = check_files(folder, manifest, *files).and_then([&] { return check_is_of_run(folder, manifest); });
    if (whole) return StepVerdict{kWhole, {}, names_other_than(files->entries, manifest.files)};
  }
  if (whole.error().code != Code::kCorrupt) return fail(whole.error());
  return read_marks(folder, run).map([&](const Marks& marks) {
    return marks.cover(step) ? StepVerdict{kDeleted, {}, names_other_than(files->entries, {})}
                             : StepVerdict{kDamaged, whole.error().message};
  });
}

}  // namespace tp
