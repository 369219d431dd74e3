#include "operator/restore/run_copy.hpp"

#include "common/format/layout.hpp"
#include "common/format/stripe.hpp"
#include "common/store/keys.hpp"
#include "common/store/manifest_marks.hpp"
#include "common/store/run_order.hpp"
#include "common/store/shards.hpp"
#include "results/reader/check.hpp"
#include "results/reader/reader.hpp"
#include "results/reader/summary_files.hpp"

namespace tp::restore {
namespace {

constexpr size_t kIndexDigits = 12;
constexpr size_t kMostStepsNamed = 5;
constexpr size_t kFilesAtOnce = 8;  // Each is whole in memory.

// The files and folders of a run. Those of the first kind are copied as they are.
constexpr std::array kOfSteps{"steps", "numbers", "attributes", "digests", "late", "paths"};
constexpr std::array kOfTheRun{"expiry", "expiries", "windows"};
constexpr std::array kWrittenAnew{
    "manifests", "epochs",   "ledgers", "claims",   "successors", "members",     "tally",   "closed",
    "finished",  "deleting", "intact",  "replaced", "jobs",       kBesideFolder, "unswept", kSummariesFolder};

template <class Names>
bool is_among(const Names& names, std::string_view name) {
  return std::ranges::count(names, name) > 0;
}

bool is_copied(std::string_view name) {
  return is_among(kOfSteps, name) || is_among(kOfTheRun, name) || name.starts_with(kDropPrefix);
}

// Adds the paths of the files in and under `path`, which counts from `base`.
Result<> add_files(Store& store, const std::string& base, const std::string& path, const StoreEntry& entry,
                   std::vector<std::string>& paths) {
  if (!entry.is_folder) {
    paths.push_back(path);
    return {};
  }
  return store.list(base + '/' + path).and_then([&](const std::vector<StoreEntry>& entries) {
    Result<> added;
    for (const StoreEntry& inside : entries) {
      if (added && !inside.name.starts_with('.'))
        added = add_files(store, base, path + '/' + inside.name, inside, paths);
    }
    return added;
  });
}

Result<std::vector<std::string>> list_files(Store& store, const RunId& run,
                                            const std::function<bool(const std::string&)>& is_wanted) {
  const std::string base = layout::run_folder(run);
  Result<std::vector<StoreEntry>> entries = store.list(base);
  if (!entries) return fail(entries.error());
  // A catalog does not show what only shards have.
  if (std::ranges::count(*entries, "steps", &StoreEntry::name) == 0) entries->push_back({"steps", 0, true});
  std::vector<std::string> paths;
  for (const StoreEntry& entry : *entries) {
    const Result<> added =
        is_wanted(entry.name) ? add_files(store, base, entry.name, entry, paths) : Result<>();
    if (!added) return fail(added.error());
  }
  return paths;
}

bool is_left_out(const std::string& path, StepIndex end) {
  if (path.ends_with(".begun")) return true;  // That window was begun for the former uid.
  const size_t slash = path.find('/');
  return slash != std::string::npos && is_among(kOfSteps, path.substr(0, slash)) &&
         layout::number_in(path.substr(slash + 1, kIndexDigits)).value_or(0) >= end;
}

// A damaged one stays as it is, for `salvage` to report.
Buffers stripe_of(const RunId& run, const Buffer& bytes) {
  Result<Stripe> stripe = decode_stripe(bytes);
  if (!stripe) return {bytes};
  stripe->run = run;
  return encode_stripe(*stripe);
}

// A file's name may lead to a shard that this store lacks, has given up or cannot reach. It then gets
// another.
class Placement {
 public:
  static Result<Placement> of(Store& store, const RunId& run) {
    Placement placement(store.shards().value_or(nullptr), run);
    const Result<std::vector<ShardInfo>> shards = read_shards(store);
    if (!shards) return fail(shards.error());
    std::vector<Result<ShardProbe>> probes(shards->size());
    std::ignore = store.overlap(shards->size(), [&](size_t at) {
      if ((*shards)[at].state == ShardState::kActive) probes[at] = probe_shard(store, (*shards)[at].id);
      return Result<>();
    });
    for (const ShardInfo& shard : *shards) {
      if (shard.state == ShardState::kActive && probes[shard.id]) placement.usable_.push_back(shard.id);
    }
    if (placement.usable_.empty()) return fail(Code::kUnavailable, "no shard of the store answers");
    return placement;
  }

  // The same for a name each time, although the table may change.
  [[nodiscard]] std::string name_for(StepIndex step, const std::string& name) const {
    if (shards_ == nullptr || shard_in_name(name) == kCatalog) return name;
    const std::optional<ShardId> named = shard_in_name(name);
    if (named && std::ranges::count(usable_, *named) > 0) return name;
    std::string stem = name;  // It keeps the former id, which may be all that tells it from another.
    std::ranges::replace(stem, '@', '_');
    return name_on_shard(stem, usable_[checksum(bytes_of(name), step) % usable_.size()]);
  }

  // `path` counts from the run's folder.
  [[nodiscard]] std::string key_for(const std::string& path) const {
    const std::vector<std::string_view> parts = split(path, '/');
    const std::optional<StepIndex> step =
        parts.size() == 3 && parts[0] == "steps" ? layout::number_in(parts[1]) : std::nullopt;
    return step ? layout::step_file(run_, *step, name_for(*step, std::string(parts[2])))
                : layout::run_folder(run_) + '/' + path;
  }

 private:
  Placement(const Shards* shards, RunId run) : shards_(shards), run_(std::move(run)) {}

  const Shards* shards_;
  RunId run_;
  std::vector<ShardId> usable_;
};

Result<> copy_files(const Run& from, Store& store, const RunId& to, const Placement& placement, StepIndex end,
                    const Progress& progress) {
  Result<std::vector<std::string>> paths = list_files(from.store(), from.id(), is_copied);
  if (!paths) return fail(paths.error());
  std::erase_if(*paths, [&](const std::string& path) { return is_left_out(path, end); });
  progress(fmt::format("copying {} files of {}", paths->size(), to_string(to)));
  return for_each_in_parallel(paths->size(), std::min(kFilesAtOnce, store.calls_at_once()), [&](size_t at) {
    const std::string& path = (*paths)[at];
    return from.store()
        .read_all(layout::run_folder(from.id()) + '/' + path)
        .and_then([&](const Buffer& bytes) {
          return store.put(placement.key_for(path),
                           path.ends_with(layout::kStripeSuffix) ? stripe_of(to, bytes) : Buffers{bytes});
        });
  });
}

// A manifest names its run. One that is damaged or lost is left for the check to report.
Result<> copy_manifest(const Run& from, Store& store, const RunId& to, const Placement& placement,
                       StepIndex index, StepState state) {
  Result<std::optional<Manifest>> manifest = read_manifest(from.store(), from.declaration(), index);
  if (!manifest && (!is_damage(manifest.error()) || state != StepState::kDeleted))
    return is_damage(manifest.error()) ? Result<>() : fail(manifest.error());
  if (!manifest || !*manifest) return store.put(layout::manifest(to, index), {});
  const RunUid named = std::exchange((*manifest)->run, to.uid);
  if (named != RunUid::kUnknown && named != from.id().uid && from.id().uid != uid_of_earlier_run(from.id()))
    return damaged(layout::manifest(from.id(), index), "it is the manifest of another run");
  for (std::string& file : (*manifest)->files) file = placement.name_for(index, file);
  return store.put(layout::manifest(to, index), {encode_manifest(**manifest)}).and_then([&] {
    return state == StepState::kDeleted ? Result<>() : mark_manifest(store, to, index);
  });
}

Result<> copy_manifests(const Run& from, Store& store, const RunId& to, const Placement& placement,
                        std::span<const StepState> listed) {
  std::vector<StepRange> deleted;
  for (StepIndex index = 0; index < listed.size(); ++index) {
    if (listed[index] == StepState::kDeleted) deleted.push_back({index, index + 1});
  }
  return store
      .overlap(listed.size(),
               [&](size_t index) { return copy_manifest(from, store, to, placement, index, listed[index]); })
      .and_then([&] { return mark_deleted(store, to, deleted); });
}

Result<> check_steps(const Run& from, const Run& copy, std::span<const StepState> listed) {
  const std::vector<FailedStep> found = find_failed_steps(copy, listed);
  if (found.empty()) return {};
  for (const FailedStep& step : found) {
    if (step.error.code != Code::kCorrupt) return fail(step.error);
  }
  std::string named;
  for (const FailedStep& step : std::span(found).first(std::min(found.size(), kMostStepsNamed))) {
    const Result<int64_t> number = from.numbering().number_of(step.index);
    // The original's cause names the file that the user has to mend.
    const Result<> original = check_step(from, step.index);
    named += fmt::format("\n  {}: {}",
                         number ? fmt::format("step {}", *number) : from.declaration().step_name(step.index),
                         original ? step.error.message : original.error().message);
  }
  return fail(Code::kCorrupt, "{} of the copy's steps cannot be read:{}", found.size(), named);
}

}  // namespace

Result<Run> copy_run(const Run& from, Store& store, const RunId& to, const Progress& progress,
                     StepIndex end) {
  Result<std::vector<StepState>> listed = list_steps(from.store(), from.info());
  if (!listed) return fail(listed.error());
  listed->resize(std::min<StepIndex>(listed->size(), end));
  const Result<Placement> placement = Placement::of(store, to);
  if (!placement) return fail(placement.error());
  RunInfo info = from.info();
  info.declaration.id = to;
  info.has_intact_mark = true;
  const Run copy = borrow_run(store, info);
  // The declaration is first, so that the room which an interrupted copy takes is counted.
  return store.put(layout::declaration(to), {wrap(FileKind::kRunInfo, info)})
      .and_then([&] { return copy_files(from, store, to, *placement, end, progress); })
      .and_then([&] { return copy_summaries(from.store(), from.id(), store, to, listed->size()); })
      .and_then([&] { return copy_manifests(from, store, to, *placement, *listed); })
      .and_then([&] {
        progress(fmt::format("checking {} steps of {}", listed->size(), to_string(to)));
        return check_steps(from, copy, *listed);
      })
      .map([&] { return copy; });
}

// Without `intact`, what is left passes for late requests and not for damage. Files that users have added
// stay.
Result<> discard_run(Store& store, const RunId& run) {
  const Result<std::vector<std::string>> paths = list_files(store, run, [](const std::string& name) {
    return is_copied(name) || is_among(kWrittenAnew, name) || name.starts_with(layout::kDeletionPrefix);
  });
  if (!paths) return fail(paths.error());
  return store.remove(layout::intact(run))
      .and_then(
          [&] { return run.uid.has_own_folder() ? store.remove(layout::declaration(run)) : Result<>(); })
      .and_then([&] {
        return store.overlap(paths->size(), [&](size_t at) {
          return store.remove(layout::run_folder(run) + '/' + (*paths)[at]);
        });
      });
}

}  // namespace tp::restore
