#include "results/reader/removal.hpp"

#include <mutex>

#include "common/format/layout.hpp"
#include "common/store/ballast.hpp"
#include "common/store/keys.hpp"
#include "common/store/lasting_attributes.hpp"
#include "common/store/manifest_marks.hpp"
#include "common/store/step_digests.hpp"
#include "common/store/step_listing.hpp"
#include "common/store/upkeep_files.hpp"
#include "common/store/window_receipts.hpp"
#include "results/reader/published.hpp"
#include "results/reader/summary_files.hpp"

namespace tp {
namespace {

// A whole step's index has its digests, so it stays until those are kept.
enum class Indexes : uint8_t { kGo, kStay };

// Empty. Deleted steps may still have files on a shard that was away.
std::string unswept_mark(const Run& run) { return layout::run_folder(run.id()) + "/unswept"; }

Result<std::vector<StoreEntry>> list_in_reach(Store& store, const std::string& folder, Removed& removed) {
  return list_answering(store, folder).map([&](PartialListing&& listing) {
    if (listing.away) removed.away = listing.away;
    return std::move(listing.entries);
  });
}

// Whether a step's digests may have failed for the shard that has its index. If it was the catalog, the next
// call fails too.
bool may_be_for_a_shard(Store& store, const Error& error) {
  return (error.code == Code::kUnavailable || error.code == Code::kTimeout) &&
         store.shards().value_or(nullptr) != nullptr;
}

Result<> remove_files(Store& store, const RunId& run, StepIndex step, Removed& removed,
                      Indexes indexes = Indexes::kGo) {
  const Result<std::vector<StoreEntry>> files = list_in_reach(store, layout::step_folder(run, step), removed);
  if (!files) return fail(files.error());
  if (removed.undigested.contains(step)) indexes = Indexes::kStay;
  for (const StoreEntry& file : *files) {
    if (file.is_folder || (indexes == Indexes::kStay && file.is_file_ending(".index"))) continue;
    if (Result<> done = store.remove(layout::step_file(run, step, file.name)); !done) return done;
    removed.bytes += file.size;
  }
  return {};
}

// The oldest step's first.
Result<> remove_files(const Run& run, const StepRange& steps, Removed& removed,
                      Indexes indexes = Indexes::kGo) {
  const Result<std::vector<StoreEntry>> folders =
      list_in_reach(run.store(), layout::steps_folder(run.id()), removed);
  if (!folders) return fail(folders.error());
  for (const StoreEntry& folder : *folders) {
    const std::optional<StepIndex> step = layout::number_in(folder.name);
    if (!step || !steps.has(*step)) continue;
    if (Result<> done = remove_files(run.store(), run.id(), *step, removed, indexes); !done) return done;
  }
  return {};
}

// For steps whose deletion is recorded, so that their order does not matter. Each takes several round trips,
// and a run may publish one in less time than that.
Result<> remove_files_side_by_side(const Run& run, std::span<const StepIndex> steps, Removed& removed) {
  constexpr size_t kMostListings = 64;  // Each takes a thread and a socket, and a step has one on each shard.
  const size_t at_once =
      std::clamp<size_t>(kMostListings / run.store().parts().size(), 1, run.store().calls_at_once());
  std::mutex mutex;
  return for_each_in_parallel(steps.size(), at_once, [&](size_t at) {
    Removed own;
    const Indexes indexes = removed.undigested.contains(steps[at]) ? Indexes::kStay : Indexes::kGo;
    Result<> done = remove_files(run.store(), run.id(), steps[at], own, indexes);
    const std::scoped_lock lock(mutex);
    removed.bytes += own.bytes;
    if (own.away) removed.away = own.away;
    return done;
  });
}

// An attribute's value has its step's index in its name too.
bool is_numbered(const std::string& name) {
  const std::optional<AttributeFile> file = attribute_file_named(name);
  return file && file->kind != AttributeFile::Kind::kWitness;
}

Result<> remove_numbered(const Run& run, const std::string& folder, Removed& removed) {
  const Result<std::vector<StoreEntry>> files = run.store().list(folder);
  if (!files) return fail(files.error());
  for (const auto& [name, size, is_folder] : *files) {
    if (is_folder || !is_numbered(name)) continue;
    if (Result<> done = run.store().remove(fmt::format("{}/{}", folder, name)); !done) return done;
    removed.bytes += size;
  }
  return {};
}

using ManifestSizes = std::map<uint64_t, uint64_t>;

bool has_tombstone(const ManifestSizes& sizes, StepIndex step) {
  return sizes.contains(step) && sizes.at(step) == 0;
}

std::vector<StepIndex> each_step_in(std::span<const StepRange> ranges) {
  std::vector<StepIndex> steps;
  for (const StepRange& range : ranges) {
    for (StepIndex step = range.from; step < range.to; ++step) steps.push_back(step);
  }
  return steps;
}

// They only tell empty ones from others.
Result<ManifestSizes> probe_manifests(const Run& run, std::span<const StepIndex> steps) {
  ManifestSizes sizes;
  for (const StepIndex step : steps) {
    const Result<Buffer> start = run.store().read(layout::manifest(run.id(), step), 0, 1);
    if (!start && start.error().code != Code::kNotFound) return fail(start.error());
    if (start) sizes[step] = start->size();
  }
  return sizes;
}

// Whether a rank that sends one of the steps again can be told that it is saved.
enum class Resends : uint8_t { kAreAnswered, kAreRefused };

Indexes indexes_without_tombstones(Resends resends) {
  return resends == Resends::kAreAnswered ? Indexes::kStay : Indexes::kGo;
}

Result<> remove_late_dates(const Run& run, std::span<const StepIndex> steps) {
  const std::string folder = late_dates_folder(run.id());
  return run.store().list(folder).and_then([&](const std::vector<StoreEntry>& dates) {
    return run.store().overlap(dates.size(), [&](size_t at) {
      const bool goes =
          std::ranges::binary_search(steps, layout::number_in(dates[at].name).value_or(kMaxSteps));
      return goes ? run.store().remove(folder + '/' + dates[at].name) : Result<>();
    });
  });
}

// If the store has room for their mark but not for their digests, the steps keep the manifests and indexes
// that have those, and `removed` says so.
Result<> write_tombstones(const Run& run, std::span<const StepRange> steps, const ManifestSizes& sizes,
                          Resends resends, Removed& removed) {
  Store& store = run.store();
  std::vector<StepIndex> there = each_step_in(steps);
  std::erase_if(there, [&](StepIndex step) { return has_tombstone(sizes, step); });
  std::mutex mutex;
  const auto keep_digests = [&](size_t at) {
    Result<> saved = resends == Resends::kAreAnswered ? keep_step_digests(store, run.declaration(), there[at])
                                                      : Result<>();
    if (saved || !may_be_for_a_shard(store, saved.error())) return saved;
    const std::scoped_lock lock(mutex);
    removed.away = saved.error();
    removed.undigested.insert(there[at]);
    return Result<>();
  };
  const Result<> kept = store.overlap(there.size(), keep_digests);
  if (!kept && kept.error().code != Code::kNoSpace) return kept;
  Result<> done =
      mark_deleted(store, run.id(), steps).and_then([&] { return remove_late_dates(run, there); });
  for (size_t at = 0; done && !kept && at < there.size(); ++at)
    done = remove_files(store, run.id(), there[at], removed, Indexes::kStay);
  for (size_t at = 0; done && at < there.size(); ++at) {
    done = kept ? kept : keep_digests(at);
    if (!done && done.error().code == Code::kNoSpace) {
      removed.unrecorded = done.error();
      return {};
    }
    if (removed.undigested.contains(there[at])) continue;
    if (done) done = store.put(layout::manifest(run.id(), there[at]), {});
    if (done) done = store.remove(manifest_mark(run.id(), there[at]));
  }
  // A tombstone from an interrupted attempt may be visible and not yet durable.
  return done.and_then([&] { return store.sync(layout::manifest_folder(run.id())); });
}

Result<> write_tombstones(const Run& run, const StepRange& steps, Resends resends, Removed& removed) {
  if (steps.from >= steps.to) return {};
  return list_numbered(run.store(), layout::manifest_folder(run.id()))
      .and_then([&](const ManifestSizes& sizes) {
        return write_tombstones(run, {&steps, 1}, sizes, resends, removed);
      });
}

Result<> remove_intact_mark(const Run& run) {
  return intact_mark(run.store(), run.info()).and_then([&](const std::string& key) {
    return run.store().remove(key).and_then([&] { return run.store().sync(folder_of(key)); });
  });
}

// For a run of an earlier release that has no mark to spare, in a full store. A step reads as damaged until
// its deletion is recorded, so that is tried after each.
Result<> remove_unmarked(const Run& run, const StepRange& steps, const StepRange& published, Removed& removed,
                         Resends resends) {
  const Indexes indexes = indexes_without_tombstones(resends);
  Result<> written;
  for (StepIndex step = published.from; step < published.to; ++step) {
    const uint64_t freed = removed.bytes;
    if (Result<> done = remove_files(run.store(), run.id(), step, removed, indexes); !done) return done;
    if (removed.bytes == freed && step + 1 < published.to) continue;
    written = write_tombstones(run, published, resends, removed);
    if (written) break;
  }
  if (!written) {
    removed.unrecorded = written.error();
    removed.unrecorded->message +=
        ". Until then they read as damaged, since an earlier release declared the run";
  }
  return remove_files(run, steps, removed, removed.unrecorded ? indexes : Indexes::kGo);
}

// Only once no step depends on its absence.
Result<> restore_intact_mark(const Run& run) {
  Store& store = run.store();
  const Result<bool> intact = is_intact(store, run.info());
  if (!intact || *intact) return intact.map([](bool /*intact*/) {});
  const Result<StepRange> cleared = cleared_steps(store, run.info());
  if (!cleared) return fail(cleared.error());
  const Result<std::map<uint64_t, uint64_t>> sizes = list_numbered(store, layout::manifest_folder(run.id()));
  if (!sizes) return fail(sizes.error());
  if (std::ranges::any_of(*sizes,
                          [&](const auto& item) { return cleared->has(item.first) && item.second > 0; }))
    return {};
  return intact_mark_contents(store, run.info()).and_then([&](const std::optional<Buffers>& mark) {
    const auto create = [&](const std::string& key) { return store.create(key, *mark); };
    return mark ? intact_mark(store, run.info()).and_then(create).map([](bool /*created*/) {}) : Result<>();
  });
}

// Deletes the published steps in `steps`, and the files of all in it. `listed` is from list_steps().
Result<> remove(const Run& run, const std::vector<StepState>& listed, const StepRange& steps,
                Removed& removed, Resends resends = Resends::kAreRefused) {
  const StepRange published{steps.from, std::min<StepIndex>(steps.to, listed.size())};
  for (StepIndex step = published.from; step < published.to; ++step)
    removed.steps += listed[step] == StepState::kDeleted ? 0 : 1;
  Result<> written = write_tombstones(run, published, resends, removed);
  const Indexes indexes = indexes_without_tombstones(resends);
  if (!written) {  // The store may be full.
    if (steps.from < first_unneeded(run.store(), run.declaration()).value_or(1)) return written;
    const Result<std::optional<Buffers>> mark = intact_mark_contents(run.store(), run.info());
    if (mark && !*mark && written.error().code == Code::kNoSpace)
      return remove_unmarked(run, steps, published, removed, resends);
    if (!mark || !*mark || !remove_intact_mark(run)) return written;  // See cleared_steps().
    if (Result<> done = unmark_manifests(run.store(), run.id(), steps); !done) return done;
    if (Result<> done = remove_files(run, steps, removed, indexes); !done) return done;
    written = write_tombstones(run, published, resends, removed);
  }
  if (written) {
    if (Result<> done = remove_files(run, steps, removed, removed.unrecorded ? indexes : Indexes::kGo); !done)
      return done;
    // The steps are deleted either way. If others have taken the room meanwhile, the next deletion does it.
    std::ignore = restore_intact_mark(run);
    return {};
  }
  removed.unrecorded = written.error();
  return remove_intact_mark(run);  // Another deletion may have put it back meanwhile.
}

// They come first, since they may be all that there is to free in a full store.
Result<> remove_summaries(const Run& run, StepIndex end, Removed& removed) {
  const Result<uint64_t> freed = forget_summaries(run.store(), run.id(), end, Rewriting::kAlways);
  removed.bytes += freed.value_or(0);
  return freed ? Result<>() : fail(freed.error());
}

// Those of its numbered files.
Result<std::vector<std::string>> folders_of_remains(const Run& run) {
  return receipt_folders(run.store(), run.id()).map([&](std::vector<std::string>&& folders) {
    if (run.declaration().writers > 0) folders.push_back(layout::attribute_folder(run.id()));
    folders.push_back(layout::digest_folder(run.id()));
    folders.push_back(late_dates_folder(run.id()));
    return std::move(folders);
  });
}

// Only readers need long attributes. An earlier release's declaration has a key that the next run of its name
// needs, which only one folder keeps a late write from.
Result<> abridge_declaration(const Run& run) {
  RunInfo info = run.info();
  info.declaration = std::move(info.declaration).abridged();
  if (info.declaration.attribute_bytes() >= run.declaration().attribute_bytes()) return {};
  return is_folder_store(run.store()).and_then([&](bool is_folder) {
    if (!is_folder && !run.id().uid.has_own_folder()) return Result<>();
    info.declaration.id = without_uid_in_name(run.id());
    return run.store().put(layout::declaration(run.id()), {wrap(FileKind::kRunInfo, info)});
  });
}

// In a run of an earlier release, a step that is not yet published may name any earlier step's value.
Result<Removed> with_attributes_pruned(const Run& run, std::span<const StepRange> steps, Removed removed) {
  if (run.declaration().writers == 0 || !run.id().uid.has_own_folder()) return removed;
  return prune_attributes(run.store(), run.id(), steps).map([&](uint64_t bytes) {
    removed.bytes += bytes;
    return removed;
  });
}

Result<Removed> remove_ranges(const Run& run, std::span<const StepRange> steps, bool are_oldest) {
  Removed removed;
  const std::vector<StepIndex> each = each_step_in(steps);
  if (each.empty()) return removed;
  const Result<ManifestSizes> sizes = probe_manifests(run, each);
  if (!sizes) return fail(sizes.error());
  Result<> done = write_tombstones(run, steps, *sizes, Resends::kAreAnswered, removed);
  if (!done && are_oldest && done.error().code == Code::kNoSpace) {
    return list_steps(run.store(), run.info())
        .and_then([&](const std::vector<StepState>& listed) {
          return remove(run, listed, steps.front(), removed, Resends::kAreAnswered);
        })
        .map([&] { return removed; });
  }
  for (const StepIndex step : each) removed.steps += has_tombstone(*sizes, step) ? 0 : 1;
  if (done && !removed.unrecorded) done = remove_files_side_by_side(run, each, removed);
  return done.and_then([&] { return with_attributes_pruned(run, steps, removed); });
}

// If the store has no room for the mark, `rm` still finds those files.
Removed with_unswept_marked(const Run& run, Removed removed) {
  if (removed.away) std::ignore = run.store().put(unswept_mark(run), {});
  return removed;
}

// Finishes the deletions that a shard has missed, once all answer.
Result<> sweep(const Run& run) {
  Store& store = run.store();
  const Result<bool> is_due =
      store.shards().value_or(nullptr) != nullptr ? has_file(store, unswept_mark(run)) : false;
  if (is_due != true) return is_due.map([](bool /*no*/) {});
  const Result<PartialListing> folders = list_answering(store, layout::steps_folder(run.id()));
  if (!folders || folders->away) return folders.map([](const PartialListing& /*lacks_some*/) {});
  const Result<Marks> marks = read_marks(store, run.id());
  if (!marks) return fail(marks.error());
  std::vector<StepRange> left;
  for (const StoreEntry& folder : folders->entries) {
    const std::optional<StepIndex> step = layout::number_in(folder.name);
    if (step && marks->cover(*step)) left.push_back({*step, *step + 1});
  }
  return remove_ranges(run, left, false).and_then([&](const Removed& removed) {
    return removed.away || removed.unrecorded ? Result<>() : store.remove(unswept_mark(run));
  });
}

}  // namespace

Result<Removed> remove_steps(const Run& run, int64_t before, StepIndex published) {
  const Result<std::vector<StepState>> listed = list_steps(run.store(), run.info());
  if (!listed) return fail(listed.error());
  const Result<StepIndex> unneeded = first_unneeded(run.store(), run.declaration());
  if (!unneeded) return fail(unneeded.error());
  const Result<StepIndex> kept = run.numbering().index_from(before);
  if (!kept) return fail(kept.error());
  const StepRange steps{*unneeded, std::min<StepIndex>({*kept, listed->size(), published})};
  Removed removed{.kept_first = steps.to > 0 && steps.from > 0};
  const Result<> forgotten = remove_summaries(run, steps.to, removed);
  return remove(run, *listed, steps, removed, Resends::kAreAnswered)
      .and_then([&] { return forgotten ? forgotten : remove_summaries(run, steps.to, removed); })
      .and_then([&] {
        return with_attributes_pruned(run, {&steps, 1}, with_unswept_marked(run, removed));
      });
}

Result<Removed> remove_published(const Run& run, std::span<const StepRange> steps, bool are_oldest) {
  std::ignore = sweep(run);  // The next call tries again.
  return remove_ranges(run, steps, are_oldest).map(std::bind_front(with_unswept_marked, run));
}

Result<Removed> remove_stored_so_far(const Run& run) {
  const Result<std::vector<StepState>> listed = list_steps(run.store(), run.info());
  if (!listed) return fail(listed.error());
  // If even that finds no room, a later call leaves it.
  std::ignore = run.store().put(layout::deleting(run.id()), {});
  Removed removed;
  const Result<StepIndex> unneeded = first_unneeded(run.store(), run.declaration());
  if (!unneeded) return fail(unneeded.error());
  const StepRange steps{*unneeded, UINT64_MAX};
  std::ignore = remove_summaries(run, listed->size(), removed);  // The last call sees to that.
  return remove(run, *listed, steps, removed).map([&] { return removed; });
}

Error still_open(const RunId& run) {
  return {
      Code::kInvalid,
      fmt::format("{} is still open: close it with `tidepool close` first. If that waits for a full store, "
                  "repeat this command with the pool's folder or file in place of the store",
                  to_string(run))};
}

Result<Removed> remove_run(const Run& run) {
  const Result<bool> closed = run.closed();
  if (closed != true) return fail(closed ? still_open(run.id()) : closed.error());
  const Result<bool> deleted = run.deleted();
  if (deleted != false) return deleted ? remove_remains(run) : fail(deleted.error());
  const Result<std::vector<StepState>> listed = list_steps(run.store(), run.info());
  if (!listed) return fail(listed.error());
  Removed removed;
  const Result<StepIndex> unneeded = first_unneeded(run.store(), run.declaration());
  if (!unneeded) return fail(unneeded.error());
  const StepIndex first = *unneeded;
  std::ignore = remove_summaries(run, listed->size(), removed);  // remove_remains() sees to that.
  Result<> done = remove(run, *listed, {first, UINT64_MAX}, removed);
  if (done && removed.unrecorded) {
    return fail(Code::kUnavailable,
                "deleted {} steps and freed {} bytes, but {} is still listed, since the store takes no write "
                "yet. Repeat the command once it does: {}",
                removed.steps, removed.bytes, to_string(run.id()), removed.unrecorded->message);
  }
  if (done && first > 0) done = remove(run, *listed, {0, first}, removed);
  if (done && removed.away) {
    return fail(
        Code::kUnavailable,
        "deleted {} steps and freed {} bytes, but {} is still listed, since a shard is away. Repeat the "
        "command once it is back or forgotten: {}",
        removed.steps, removed.bytes, to_string(run.id()), removed.away->message);
  }
  if (done && !listed->empty()) done = run.store().put(layout::supersedes(run.id()), {});
  // Last, so that a run stays listed for as long as it takes up room.
  if (done) done = run.store().put(layout::deleted(run.id()), {});
  return done.and_then([&] { return remove_remains(run); }).map([&](const Removed& rest) {
    removed.bytes += rest.bytes;
    return removed;
  });
}

Result<bool> has_remains(const Run& run) {
  Result<std::vector<std::string>> folders = folders_of_remains(run);
  if (!folders) return fail(folders.error());
  folders->push_back(layout::steps_folder(run.id()));
  for (const std::string& folder : *folders) {
    Result<bool> has = run.store().list(folder).map([](const std::vector<StoreEntry>& entries) {
      return std::ranges::any_of(entries, [](const StoreEntry& entry) { return is_numbered(entry.name); });
    });
    if (has != false) return has;
  }
  return has_summary_files(run.store(), run.id());
}

Result<Removed> remove_remains(const Run& run) {
  const Result<std::vector<std::string>> folders = folders_of_remains(run);
  if (!folders) return fail(folders.error());
  Removed removed;
  // Packs may have landed meanwhile. The writer of any later one sees the mark, and removes it.
  Result<> done = remove_files(run, {0, UINT64_MAX}, removed);
  for (const std::string& folder : *folders) {
    if (done) done = remove_numbered(run, folder, removed);
  }
  if (done)
    done = remove_summary_files(run.store(), run.id()).map([&](uint64_t bytes) { removed.bytes += bytes; });
  if (done) std::ignore = abridge_declaration(run);  // The run is deleted either way.
  // It may have been this run's. Helpers put back what others need.
  if (done) std::ignore = drop_step_ballast(run.store());
  return done.map([&] { return removed; });
}

Result<> restore_older_runs(const Run& run) {
  return run.store().remove(layout::supersedes(run.id())).and_then([&] {
    return run.store().sync(layout::run_folder(run.id()));
  });
}

}  // namespace tp
