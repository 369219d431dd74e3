#include "results/reader/published.hpp"

#include "common/format/layout.hpp"
#include "common/store/claims.hpp"
#include "common/store/manifest_marks.hpp"
#include "common/store/step_listing.hpp"
#include "common/store/step_numbers.hpp"

namespace tp {
namespace {

// So that a stray file with a huge number costs neither memory nor requests.
constexpr StepIndex kMostLost = 1'000'000;
constexpr size_t kMostSecondLooks = 1000;

// Shows the loss of a run's last manifests. A damaged snapshot hides no step.
Result<StepIndex> least_published(Store& store, const RunId& run) {
  const Result<std::optional<Closing>> closing = read_closing(store, run);
  if (!closing) return fail(closing.error());
  if (*closing) return (*closing)->published;
  const Result<StoredSnapshot> newest = read_newest_snapshot(store, run);
  if (!newest && newest.error().code != Code::kCorrupt) return fail(newest.error());
  return newest ? newest->snapshot.published : 0;
}

Result<bool> lacks_files(Store& store, const RunId& run, const Manifest& manifest) {
  return list_beside(store, layout::step_folder(run, manifest.step), manifest.files)
      .and_then([&](const PartialListing& files) -> Result<bool> {
        if (files.away) return fail(*files.away);
        return !has_all_files(manifest, files.entries);
      });
}

// The oldest step from `from` on whose deletion has not begun, or else the count of those that are published.
Result<StepIndex> oldest_marked(Store& store, const RunId& run, StepIndex from) {
  const Result<ListedManifests> listed = list_manifests(store, run);
  if (!listed) return fail(listed.error());
  return read_marks(store, run).map([&](const Marks& deletions) {
    const auto kept = std::ranges::find_if(
        listed->marked, [&](StepIndex step) { return step >= from && !deletions.cover(step); });
    return kept == listed->marked.end() ? listed->count() : *kept;
  });
}

// The oldest step from `from` on that has its mark, or has files, and is not known to be deleted or to lack
// any.
Result<StepIndex> oldest_kept(Store& store, const Declaration& declaration, StepIndex from) {
  const RunId& run = declaration.id;
  const Result<StepIndex> published = oldest_marked(store, run, from);
  if (!published) return published;
  const Result<std::vector<StoreEntry>> folders = store.list(layout::steps_folder(run));
  if (!folders) return fail(folders.error());
  for (const StoreEntry& folder : *folders) {
    const std::optional<StepIndex> step = layout::number_in(folder.name);
    if (!step || *step < from || *step >= *published) continue;
    const Result<bool> gone =
        read_manifest(store, declaration, *step).and_then([&](const std::optional<Manifest>& manifest) {
          return manifest ? lacks_files(store, run, *manifest) : true;
        });
    if (!gone && !is_damage(gone.error())) return fail(gone.error());
    if (!gone.value_or(false)) return *step;
  }
  return published;
}

// Says what the declaration of a later release does: that the run has had an intact mark.
std::string gift_note(const RunId& run) { return layout::intact(run) + "-given"; }

Result<bool> has_had_intact_mark(Store& store, const RunInfo& run) {
  return run.has_intact_mark ? true : has_file(store, gift_note(run.declaration.id));
}

}  // namespace

Result<std::vector<StepState>> list_steps(Store& store, const RunInfo& run) {
  const RunId& id = run.declaration.id;
  const Result<StepIndex> least = least_published(store, id);  // Before the listing, which then has them all.
  if (!least) return fail(least.error());
  const Result<ListedManifests> listed = list_manifests(store, id);
  if (!listed) return fail(listed.error());
  const std::map<uint64_t, uint64_t>& sizes = listed->sizes;
  const StepIndex count = std::max(*least, listed->count());
  if (count - sizes.size() > kMostLost) {
    return fail(Code::kCorrupt, "{} lacks {} of {} manifests", layout::manifest_folder(id),
                count - sizes.size(), count);
  }
  std::vector<StepState> steps(count, StepState::kLost);
  std::vector<StepIndex> emptied;
  const auto note = [&](StepIndex step, uint64_t size) {
    steps[step] = StepState::kThere;
    if (size == 0) emptied.push_back(step);
  };
  for (const auto& [step, size] : sizes) note(step, size);
  // A listing can miss a file that is created or replaced while it runs, and yet show a later one.
  for (size_t step = 0, absent = 0; step < count && absent < kMostSecondLooks; ++step) {
    if (steps[step] != StepState::kLost) continue;
    const Result<Buffer> start = store.read(layout::manifest(id, step), 0, 1);
    if (!start && start.error().code != Code::kNotFound) return fail(start.error());
    if (start) note(step, start->size());
    absent += start ? 0 : 1;
  }
  const Result<Marks> marks = read_marks(store, id);
  if (!marks) return fail(marks.error());
  for (const StepRange& mark : marks->deleted) {
    for (StepIndex step = mark.from; step < std::min(mark.to, count); ++step)
      steps[step] = StepState::kDeleted;
  }
  std::erase_if(emptied, [&](StepIndex step) { return steps[step] == StepState::kDeleted; });
  const Result<std::vector<StepIndex>> deleted = deleted_among(store, id, emptied);
  if (!deleted) return fail(deleted.error());
  for (const StepIndex step : *deleted) steps[step] = StepState::kDeleted;
  if (marks->has_intact) return steps;
  return cleared_steps(store, run).map([&](const StepRange& cleared) {
    for (StepIndex step = cleared.from; step < std::min(cleared.to, count); ++step) {
      if (steps[step] == StepState::kThere) steps[step] = StepState::kDeleted;
    }
    return std::move(steps);
  });
}

Result<StepIndex> first_unneeded(Store& store, const Declaration& declaration) {
  return first_step_has_static_fields(store, declaration).map([](bool has) -> StepIndex {
    return has ? 1 : 0;
  });
}

Result<std::string> intact_mark(Store& store, const RunInfo& run) {
  const RunId& id = run.declaration.id;
  return has_had_intact_mark(store, run).map([&](bool has) {
    return has ? layout::intact(id) : layout::claim(id, 0);
  });
}

Result<> give_intact_mark(Store& store, const RunInfo& run) {
  const RunId& id = run.declaration.id;
  const Result<bool> is_due =
      has_had_intact_mark(store, run).and_then([&](bool has) { return has ? false : is_intact(store, run); });
  if (is_due != true) return is_due.map([](bool /*is_due*/) {});
  return store.put(layout::intact(id), {}).and_then([&] { return store.put(gift_note(id), {}); });
}

Result<std::optional<Buffers>> intact_mark_contents(Store& store, const RunInfo& run) {
  const Result<bool> has_own = has_had_intact_mark(store, run);
  if (has_own != false) return has_own.map([](bool /*has*/) { return std::optional(Buffers()); });
  return heir_of_first_claim(store, run.declaration.id).map([](const std::optional<PoolName>& pool) {
    return pool ? std::optional(Buffers{wrap(FileKind::kClaim, *pool)}) : std::nullopt;
  });
}

Result<bool> is_intact(Store& store, const RunInfo& run) {
  const Result<bool> marked =
      intact_mark(store, run).and_then([&](const std::string& key) { return has_file(store, key); });
  if (!marked || *marked) return marked;
  return intact_mark_contents(store, run).map([](const std::optional<Buffers>& mark) { return !mark; });
}

Result<StepRange> cleared_steps(Store& store, const RunInfo& run) {
  const Result<bool> intact = is_intact(store, run);
  if (!intact) return fail(intact.error());
  if (*intact) return StepRange{};
  const Result<StepIndex> unneeded = first_unneeded(store, run.declaration);
  if (!unneeded) return fail(unneeded.error());
  const StepIndex from = *unneeded;
  return oldest_kept(store, run.declaration, from).map([&](StepIndex to) {
    while (to > from && run.declaration.blocks_in(to - 1) == 0) --to;  // Such a step never had a file.
    return StepRange{from, to};
  });
}

Result<bool> is_deleted(Store& store, const RunInfo& run, const Manifest& manifest) {
  return read_marks(store, run.declaration.id).and_then([&](const Marks& marks) {
    return is_deleted(store, run, manifest, marks);
  });
}

Result<bool> is_deleted(Store& store, const RunInfo& run, const Manifest& manifest, const Marks& marks) {
  if (marks.cover(manifest.step)) return true;
  if (marks.has_intact) return false;
  const Result<bool> intact = is_intact(store, run);
  if (!intact) return intact;
  if (*intact) return false;
  const Result<bool> lacking =
      manifest.files.empty() ? true : lacks_files(store, run.declaration.id, manifest);
  if (!lacking || !*lacking) return lacking;
  return cleared_steps(store, run).map([&](const StepRange& cleared) { return cleared.has(manifest.step); });
}

}  // namespace tp
