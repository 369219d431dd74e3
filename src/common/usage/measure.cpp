#include "common/usage/measure.hpp"

#include <mutex>

#include "common/format/layout.hpp"
#include "common/store/keys.hpp"
#include "common/store/results.hpp"
#include "common/store/run_files.hpp"
#include "common/store/step_listing.hpp"
#include "common/store/upload.hpp"

namespace tp {
namespace {

constexpr size_t kStepsWorthATally = 64;

std::string tally_key(const RunId& run) { return layout::run_folder(run) + "/tally"; }

// The records of an upload still count as waiting on their helper.
uint64_t bytes_listed(const std::vector<StoreEntry>& entries) {
  uint64_t bytes = 0;
  for (const StoreEntry& entry : entries) bytes += entry.name.starts_with(kUploadPrefix) ? 0 : entry.size;
  return bytes;
}

// Null if the folder is no run's. A run whose declaration is damaged still takes room.
Result<std::shared_ptr<RunUsage>> identify(Store& store, const RunId& id) {
  const Result<RunInfo> info = read_run_info(store, id);
  if (info) return std::make_shared<RunUsage>(RunUsage{info->declaration.id, info->owner});
  if (!is_damage(info.error())) return fail(info.error());
  if (info.error().code == Code::kNotFound) return nullptr;
  const Result<std::string> owner = store.read_all(layout::owner(id.name)).and_then([](const Buffer& bytes) {
    return unwrap<std::string>(FileKind::kOwner, bytes.span());
  });
  if (!owner && !is_damage(owner.error())) return fail(owner.error());
  return identify_run(store, id).map([&](const RunId& found) {
    return std::make_shared<RunUsage>(RunUsage{found, owner.value_or("")});
  });
}

std::map<StepIndex, StepUsage> read_tally(Store& store, const RunId& run) {
  Result<RunTally> tally = store.read_all(tally_key(run)).and_then([](const Buffer& bytes) {
    return unwrap<RunTally>(FileKind::kTally, bytes.span());
  });
  return tally && tally->uid == run.uid ? std::move(tally->steps) : RunTally().steps;
}

// It is not worth the last room.
Result<bool> write_tally(Store& store, const RunUsage& run) {
  RunTally tally{run.id.uid, run.steps};
  std::erase_if(tally.steps, [](const auto& item) { return !item.second.is_settled; });
  const Buffer contents = wrap(FileKind::kTally, tally);
  return write_run_file(store, run.id, tally_key(run.id), [&](const std::string& key) {
    return store.put_leaving(key, {contents}, contents.size());
  });
}

// Gives `run` a step for each folder, and returns those that `known` does not vouch for.
std::vector<StepIndex> carry_over(RunUsage& run, const std::map<StepIndex, StepUsage>& known,
                                  const std::vector<StoreEntry>& folders,
                                  const std::vector<StoreEntry>& manifests, Instant now) {
  std::vector<StepIndex> doubtful;
  for (const StoreEntry& folder : folders) {
    const std::optional<StepIndex> index = layout::number_in(folder.name);
    if (!index) continue;
    const auto manifest = std::ranges::lower_bound(manifests, folder.name, {}, &StoreEntry::name);
    const uint64_t size = manifest != manifests.end() && manifest->name == folder.name ? manifest->size : 0;
    const auto old = known.find(*index);
    const bool is_known = size > 0 && old != known.end() && old->second.manifest_bytes == size;
    const StepUsage& step = run.steps[*index] =
        is_known ? old->second : StepUsage{.manifest_bytes = size, .is_settled = false, .since = now};
    if (!step.is_settled && (!step.is_confirmed || now - step.since >= kSettlingTime))
      doubtful.push_back(*index);
  }
  for (const auto& [index, step] : known)
    run.untallied += step.is_settled && !run.steps.contains(index) ? 1 : 0;
  return doubtful;
}

// Unpublished steps are listed every time, so they must not use up the listings.
Result<> list_steps_of(Store& store, RunUsage& run, std::vector<StepIndex> steps, Measuring& how) {
  run.is_partial = std::erase_if(steps, [&](StepIndex step) {
                     if (run.steps.at(step).manifest_bytes == 0) return false;
                     if (how.most_step_listings == 0) return true;
                     --how.most_step_listings;
                     return false;
                   }) > 0;
  std::mutex mutex;
  Result<> listed = store.overlap(steps.size(), [&](size_t item) {
    return list_answering(store, layout::step_folder(run.id, steps[item]))
        .map([&](const PartialListing& files) {
          StepUsage& step = run.steps.at(steps[item]);
          const uint64_t bytes = std::max(bytes_listed(files.entries), files.away ? step.bytes : 0);
          step.is_confirmed = std::exchange(step.bytes, bytes) == bytes;
          if (!step.is_confirmed || files.away) step.since = how.now;
          step.is_settled = how.now - step.since >= kSettlingTime;
          const std::scoped_lock lock(mutex);
          if (files.away) run.shard_away = files.away->message;
        });
  });
  for (const StepIndex step : steps) run.untallied += run.steps.at(step).is_settled ? 1 : 0;
  return listed;
}

using Listings = std::map<std::string, std::vector<StoreEntry>>;  // Of a run's subfolders, by key.

Result<uint64_t> bytes_of_receipts(Store& store, const RunId& run, Listings& folders) {
  const std::string windows = layout::run_folder(run) + "/windows";
  uint64_t bytes = 0;
  for (const StoreEntry& length : folders[windows]) {
    if (!length.is_folder) continue;
    Result<uint64_t> inside = store.list(windows + '/' + length.name).map(bytes_listed);
    if (!inside) return inside;
    bytes += *inside;
  }
  return bytes;
}

// A catalog's listing of the run does not show whether shards have any. One that is away may have any that is
// known.
Result<std::vector<StoreEntry>> list_step_folders(Store& store, RunUsage& run,
                                                  const std::vector<StoreEntry>& entries,
                                                  const std::map<StepIndex, StepUsage>& known) {
  if (std::ranges::count(entries, "steps", &StoreEntry::name) == 0 && store.shards() == nullptr) return {};
  return list_answering(store, layout::steps_folder(run.id)).map([&](PartialListing&& folders) {
    if (!folders.away) return std::move(folders.entries);
    run.shard_away = folders.away->message;
    for (const auto& [index, step] : known)
      folders.entries.push_back({fmt::format("{:012}", index), 0, true});
    tidy_listing(folders.entries);
    return std::move(folders.entries);
  });
}

// A step's folder is listed after its manifest was seen.
Result<> measure_run(Store& store, RunUsage& run, const std::vector<StoreEntry>& entries,
                     const std::map<StepIndex, StepUsage>& known, Measuring& how) {
  Listings folders;
  run.bytes = bytes_listed(entries);
  for (const StoreEntry& entry : entries) {
    const std::string key = layout::run_folder(run.id) + '/' + entry.name;
    if (!entry.is_folder || layout::uid_in(entry.name) || key == layout::steps_folder(run.id)) continue;
    Result<std::vector<StoreEntry>> inside = store.list(key);
    if (!inside) return fail(inside.error());
    run.bytes += bytes_listed(folders[key] = std::move(*inside));
  }
  Result<std::vector<StoreEntry>> steps = list_step_folders(store, run, entries, known);
  if (!steps) return fail(steps.error());
  run.bytes += bytes_listed(folders[layout::steps_folder(run.id)] = std::move(*steps));
  const Result<uint64_t> receipts = bytes_of_receipts(store, run.id, folders);
  if (!receipts) return fail(receipts.error());
  run.bytes += *receipts;
  run.remains_bytes =
      run.is_deleted ? run.bytes : *receipts + bytes_listed(folders[layout::digest_folder(run.id)]);
  run.is_empty =
      folders[layout::steps_folder(run.id)].empty() && folders[layout::manifest_folder(run.id)].empty();
  const std::vector<StepIndex> doubtful = carry_over(run, known, folders[layout::steps_folder(run.id)],
                                                     folders[layout::manifest_folder(run.id)], how.now);
  return list_steps_of(store, run, doubtful, how).map([&] {
    for (const auto& [index, step] : run.steps) {
      run.bytes += step.bytes;
      if (step.manifest_bytes == 0 && step.bytes > 0) run.waiting.add({step.bytes, index});
    }
  });
}

uint64_t outline_of(const std::vector<StoreEntry>& entries) {
  uint64_t outline = 0;
  for (const StoreEntry& entry : entries) outline = checksum(bytes_of(entry.name), outline);
  return outline;
}

bool is_at_rest(const std::shared_ptr<const RunUsage>& run, const Measuring& how) {
  return run && run->is_quiet && how.runs_in_use && !how.runs_in_use->contains(run->id.run);
}

// `entries` are those of its folder now.
bool is_unchanged(const std::shared_ptr<const RunUsage>& run, const std::vector<StoreEntry>& entries,
                  const Measuring& how) {
  if (!is_at_rest(run, how) || run->outline != outline_of(entries)) return false;
  // Windows grow without writers.
  return !is_name_of_windows(run->id.name) || std::ranges::count(entries, "closed", &StoreEntry::name) > 0;
}

// Null if the folder, which has these entries, is no run's. `id` has a uid if the folder's name tells it.
// `name_bytes` are those of its pointers.
Result<std::shared_ptr<const RunUsage>> usage_of(Store& store, const RunId& id,
                                                 const std::vector<StoreEntry>& entries, uint64_t name_bytes,
                                                 std::shared_ptr<const RunUsage> before, Measuring& how) {
  const std::string folder = layout::run_folder(id);
  const uint64_t outline = outline_of(entries);
  const auto has = [&](const std::string& key) {
    return std::ranges::count(entries, key.substr(folder.size() + 1), &StoreEntry::name) > 0;
  };
  if (is_unchanged(before, entries, how)) return before;

  const Result<std::shared_ptr<RunUsage>> found = identify(store, id);
  if (!found || !*found) return found;
  RunUsage& run = **found;
  if (layout::run_folder(run.id) != folder) return nullptr;
  if (!before || before->id != run.id) before = std::make_shared<const RunUsage>(RunUsage{.since = how.now});
  const bool reads_tally = before->steps.empty() && has(tally_key(id));
  run.outline = outline;
  run.is_deleted = has(layout::deleted(id));
  run.untallied = before->untallied;
  if (const Result<> done =
          measure_run(store, run, entries, reads_tally ? read_tally(store, run.id) : before->steps, how);
      !done)
    return fail(done.error());
  run.bytes += name_bytes;
  run.since = run.bytes == before->bytes && outline == before->outline && run.shard_away.empty()
                  ? before->since
                  : how.now;
  run.is_quiet = !run.is_partial && how.now - run.since >= kSettlingTime;
  const bool is_long_and_quiet = run.is_quiet && run.steps.size() >= kStepsWorthATally;
  const bool is_due = !run.is_partial && run.untallied >= (is_long_and_quiet ? 1 : kStepsWorthATally);
  if (how.writes_tallies && is_due && write_tally(store, run)) run.untallied = 0;
  if (is_long_and_quiet && run.untallied == 0) run.steps.clear();
  return found;
}

// Adds every run that has had the name. The first that is found counts its pointers.
Result<> measure_name(Store& store, const RunId& name, Measuring& how, SimulationUsage& usage) {
  // A lone run at rest costs one listing. A successor leaves a mark in its folder.
  const auto next = how.before.lower_bound(name.run + '~');
  if (const std::shared_ptr<const RunUsage> last = how.before[name.run];
      is_at_rest(last, how) && layout::run_folder(last->id) != layout::home_folder(name) &&
      (next == how.before.end() || !next->first.starts_with(name.run + '~'))) {
    const Result<std::vector<StoreEntry>> entries = store.list(layout::run_folder(last->id));
    if (!entries) return fail(entries.error());
    if (is_unchanged(last, *entries, how)) {
      usage[name.run] = last;
      return {};
    }
  }
  const Result<std::vector<StoreEntry>> home = store.list(layout::home_folder(name));
  if (!home) return fail(home.error());
  std::vector<RunId> runs;
  for (const StoreEntry& entry : *home) {
    if (const auto uid = layout::uid_in(entry.name)) runs.push_back({name.name, name.run, *uid});
  }
  const bool has_flat_run = std::ranges::count(*home, "manifests", &StoreEntry::name) > 0 ||
                            std::ranges::count(*home, "steps", &StoreEntry::name) > 0;
  if (runs.empty()) {
    runs.push_back(name);
  } else if (has_flat_run) {
    const Result<std::vector<RunInfo>> all = runs_that_had_name(store, name);
    if (!all && !is_damage(all.error())) return fail(all.error());
    for (const RunInfo& info : all.value_or(std::vector<RunInfo>())) {
      const RunId run = without_uid_in_name(info.declaration.id);
      if (layout::run_folder(run) == layout::home_folder(name)) runs.insert(runs.begin(), run);
    }
  }
  for (const RunId& run : runs) {
    const bool is_flat = layout::run_folder(run) == layout::home_folder(run);
    const Result<std::vector<StoreEntry>> entries = is_flat ? home : store.list(layout::run_folder(run));
    if (!entries) return fail(entries.error());
    const bool is_first = !usage.contains(name.run);
    const std::string key = is_first ? name.run : with_uid_in_name(run).run;
    std::shared_ptr<const RunUsage> before = how.before[key];
    if (before && !run.finds(before->id)) before = nullptr;
    const auto measured =
        usage_of(store, run, *entries, is_first && !is_flat ? bytes_listed(*home) : 0, before, how);
    if (!measured) return fail(measured.error());
    if (*measured) usage[key] = *measured;
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> list_names(Store& store, const std::string& folder) {
  return store.list(folder).map([](const std::vector<StoreEntry>& entries) {
    std::vector<std::string> names;
    for (const StoreEntry& entry : entries) {
      if (auto name = layout::unescape(entry.name); name && entry.is_folder)
        names.push_back(std::move(*name));
    }
    return names;
  });
}

Result<SimulationUsage> measure_simulation(Store& store, const std::string& name, Measuring how) {
  const Result<std::vector<std::string>> runs = list_names(store, layout::name_folder(name));
  if (!runs) return fail(runs.error());
  SimulationUsage usage;
  for (const std::string& run : *runs) {
    if (const Result<> measured = measure_name(store, {name, run}, how, usage); !measured)
      return fail(measured.error());
  }
  return usage;
}

}  // namespace tp
