#include "reader/removal.hpp"

#include "format/envelope.hpp"
#include "format/layout.hpp"
#include "reader/published.hpp"

namespace tp {
namespace {

Result<> remove_files(Store& store, const RunId& run, StepIndex step, Removed& removed) {
  const Result<std::vector<StoreEntry>> files = store.list(layout::step_folder(run, step));
  if (!files) return fail(files.error());
  for (const StoreEntry& file : *files) {
    if (file.is_folder) continue;
    if (Result<> done = store.remove(layout::step_file(run, step, file.name)); !done) return done;
    removed.bytes += file.size;
  }
  return {};
}

// The oldest step's first.
Result<> remove_files(const Run& run, const StepRange& steps, Removed& removed) {
  const Result<std::vector<StoreEntry>> folders = run.store().list(layout::steps_folder(run.id()));
  if (!folders) return fail(folders.error());
  for (const StoreEntry& folder : *folders) {
    const std::optional<StepIndex> step = layout::number_in(folder.name);
    if (!step || !steps.has(*step)) continue;
    if (Result<> done = remove_files(run.store(), run.id(), *step, removed); !done) return done;
  }
  return {};
}

Result<> write_tombstones(const Run& run, const StepRange& steps) {
  if (steps.from >= steps.to) return {};
  Store& store = run.store();
  const Result<std::map<uint64_t, uint64_t>> sizes = list_numbered(store, layout::manifest_folder(run.id()));
  if (!sizes) return fail(sizes.error());
  if (Result<> marked = mark_deleted(store, run.id(), steps); !marked) return marked;
  for (StepIndex step = steps.from; step < steps.to; ++step) {
    if (sizes->contains(step) && sizes->at(step) == 0) continue;
    if (Result<> done = store.put(layout::manifest(run.id(), step), {}); !done) return done;
  }
  // A tombstone from an interrupted attempt may be visible and not yet durable.
  return store.sync(layout::manifest_folder(run.id()));
}

Result<> remove_intact_mark(const Run& run) {
  Store& store = run.store();
  const auto remove_durably = [&](const std::string& key) {
    return store.remove(key).and_then([&] { return store.sync(key.substr(0, key.rfind('/'))); });
  };
  return second_intact_mark(store, run.info())
      .and_then(
          [&](const std::optional<std::string>& mark) { return mark ? remove_durably(*mark) : Result<>(); })
      .and_then([&] { return remove_durably(intact_mark(run.info())); });
}

// Whether a step of the run reads as deleted only while its mark is absent.
Result<bool> depends_on_absence(Store& store, const RunInfo& run) {
  const Result<StepRange> cleared = cleared_steps(store, run);
  if (!cleared) return fail(cleared.error());
  return list_numbered(store, layout::manifest_folder(run.declaration.id)).map([&](const auto& sizes) {
    return std::ranges::any_of(sizes,
                               [&](const auto& item) { return cleared->has(item.first) && item.second > 0; });
  });
}

// Only once no step depends on its absence.
Result<> restore_intact_mark(const Run& run) {
  Store& store = run.store();
  const RunInfo& info = run.info();
  const Result<bool> intact = has_file(store, intact_mark(info));
  if (!intact || *intact) return intact.map([](bool /*intact*/) {});
  const Result<std::vector<RunInfo>> runs =
      info.has_intact_mark ? std::vector{info} : list_runs(store, run.id().name);
  if (!runs) return fail(runs.error());
  for (const RunInfo& other : *runs) {
    const Result<bool> depends =
        intact_mark(other) == intact_mark(info) ? depends_on_absence(store, other) : false;
    if (!depends || *depends) return depends.map([](bool /*depends*/) {});
  }
  const Buffers contents = info.has_intact_mark ? Buffers() : Buffers{wrap(FileKind::kOwner, info.owner)};
  return store.create(intact_mark(info), contents).map([](bool /*created*/) {});
}

// Deletes the published steps in `steps`, and the files of all in it. `listed` is from list_steps().
Result<> remove(const Run& run, const std::vector<StepState>& listed, const StepRange& steps,
                Removed& removed) {
  const StepRange published{steps.from, std::min<StepIndex>(steps.to, listed.size())};
  for (StepIndex step = published.from; step < published.to; ++step)
    removed.steps += listed[step] == StepState::kDeleted ? 0 : 1;
  Result<> written = write_tombstones(run, published);
  if (!written) {  // The store may be full. See cleared_steps().
    if (steps.from < first_unneeded(run.declaration())) return written;
    if (!remove_intact_mark(run)) return written;
  }
  if (Result<> done = remove_files(run, steps, removed); !done) return done;
  if (!written) written = write_tombstones(run, published);
  if (written) {
    // The steps are deleted either way. If others have taken the room meanwhile, the next deletion does it.
    std::ignore = restore_intact_mark(run);
    return {};
  }
  removed.unrecorded = written.error();
  return remove_intact_mark(run);  // Another deletion may have put it back meanwhile.
}

}  // namespace

Result<Removed> remove_steps(const Run& run, int64_t before) {
  const Result<std::vector<StepState>> listed = list_steps(run.store(), run.info());
  if (!listed) return fail(listed.error());
  StepRange steps{first_unneeded(run.declaration()), listed->size()};
  while (steps.to > 0 && run.declaration().step_number(steps.to - 1) >= before) --steps.to;
  Removed removed{.kept_first = steps.to > 0 && steps.from > 0};
  return remove(run, *listed, steps, removed).map([&] { return removed; });
}

Result<Removed> remove_run(const Run& run) {
  const Result<bool> closed = run.closed();
  if (!closed) return fail(closed.error());
  if (!*closed) {
    return fail(Code::kInvalid, "{} is still open: close it with `tidepool close` first",
                to_string(run.id()));
  }
  const Result<std::vector<StepState>> listed = list_steps(run.store(), run.info());
  if (!listed) return fail(listed.error());
  Removed removed;
  const StepIndex first = first_unneeded(run.declaration());
  Result<> done = remove(run, *listed, {first, UINT64_MAX}, removed);
  if (done && removed.unrecorded) {
    return fail(Code::kUnavailable,
                "deleted {} steps and freed {} bytes, but {} is still listed, since the store takes no write "
                "yet. Repeat the command once it does: {}",
                removed.steps, removed.bytes, to_string(run.id()), removed.unrecorded->message);
  }
  if (done && first > 0) done = remove(run, *listed, {0, first}, removed);
  // Last, so that a run stays listed for as long as it takes up room.
  return done.and_then([&] { return run.store().put(layout::deleted(run.id()), {}); }).map([&] {
    return removed;
  });
}

}  // namespace tp
