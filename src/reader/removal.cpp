#include "reader/removal.hpp"

#include "format/layout.hpp"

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

// `present` is the start of list_published(). Steps go from index `from` on, and files from those of them
// whose index is below `files_before`.
Result<> remove(const Run& run, const std::vector<bool>& present, StepIndex from, StepIndex files_before,
                Removed& removed) {
  Store& store = run.store();
  for (StepIndex step = from; step < present.size(); ++step) {
    if (!present[step]) continue;
    if (Result<> done = store.put(layout::manifest(run.id(), step), {}); !done) return fail(done.error());
    ++removed.steps;
  }
  // A tombstone from an interrupted attempt may be visible and not yet durable.
  if (Result<> done = store.sync(layout::manifest_folder(run.id())); !done) return fail(done.error());

  const Result<std::vector<StoreEntry>> folders = store.list(layout::steps_folder(run.id()));
  if (!folders) return fail(folders.error());
  for (const StoreEntry& folder : *folders) {
    const std::optional<StepIndex> step = layout::number_in(folder.name);
    if (!step || *step < from || *step >= files_before) continue;
    if (Result<> done = remove_files(store, run.id(), *step, removed); !done) return fail(done.error());
  }
  return {};
}

// Every step reads its static fields from the first, which therefore goes last.
StepIndex first_unneeded(const Run& run) { return run.declaration().has_static_fields() ? 1 : 0; }

}  // namespace

Result<Removed> remove_steps(const Run& run, int64_t before) {
  Result<std::vector<bool>> present = list_published(run.store(), run.id());
  if (!present) return fail(present.error());
  while (!present->empty() && run.declaration().step_number(present->size() - 1) >= before)
    present->pop_back();
  Removed removed{.kept_first = !present->empty() && first_unneeded(run) > 0};
  return remove(run, *present, first_unneeded(run), present->size(), removed).map([&] { return removed; });
}

Result<Removed> remove_run(const Run& run) {
  const Result<bool> closed = run.closed();
  if (!closed) return fail(closed.error());
  if (!*closed) {
    return fail(Code::kInvalid, "{} is still open: close it with `tidepool close` first",
                to_string(run.id()));
  }
  const Result<std::vector<bool>> all = list_published(run.store(), run.id());
  if (!all) return fail(all.error());
  Removed removed;
  Result<> done = remove(run, *all, first_unneeded(run), UINT64_MAX, removed);
  if (done && first_unneeded(run) > 0) done = remove(run, {!all->empty() && all->front()}, 0, 1, removed);
  // Last, so that a run stays listed for as long as it takes up room.
  return done.and_then([&] { return run.store().put(layout::deleted(run.id()), {}); }).map([&] {
    return removed;
  });
}

}  // namespace tp
