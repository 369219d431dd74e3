#include "helper/upgrade/earlier_runs.hpp"

#include "common/format/layout.hpp"
#include "common/store/manifest_marks.hpp"
#include "common/store/run_folder.hpp"
#include "common/usage/measure.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/left_runs.hpp"
#include "results/reader/published.hpp"

namespace tp::upgrade {
namespace {

constexpr const char* kUpgraded = ".pools/upgraded";

// Releases before 0.3.0 left no note on a run that a stopping pool parked, since etcd still listed it.
Result<> note_if_unfinished(Store& store, const RunId& id, const PoolName& pool) {
  return recall_run(store, id, pool).and_then([&](RunEntry run) -> Result<> {
    if (run.ledger.id != ConfigId{} || run.closed()) return {};
    run.ledger.opened = run.ledger.snapshot;
    run.ledger.pool = pool;
    return read_snapshot(store, id, run.ledger.snapshot).and_then([&](const auto& ledger) {
      return ledger.votes.empty() ? Result<>() : mark_open(store, run);
    });
  });
}

// The newest come first, since the mark of one also shows the loss of any before it.
Result<> mark_manifests(RunFolder& folder, const RunInfo& run) {
  const Result<std::vector<StepState>> steps = list_steps(folder, run);
  const Result<ListedManifests> listed =
      steps.and_then([&](const auto& /*steps*/) { return list_manifests(folder, folder.run()); });
  if (!listed) return fail(listed.error());
  std::vector<StepIndex> unmarked;
  for (StepIndex step = steps->size(); step-- > 0;) {
    if ((*steps)[step] == StepState::kThere && !listed->marked.contains(step)) unmarked.push_back(step);
  }
  if (unmarked.empty()) return {};
  return folder.sync(layout::manifest_folder(folder.run())).and_then([&] {
    return folder.overlap(unmarked.size(),
                          [&](size_t at) { return mark_manifest(folder, folder.run(), unmarked[at]); });
  });
}

// The first releases left the mark of a closed run empty, so it did not show the loss of the last snapshot.
Result<> fill_closing(RunFolder& folder) {
  const RunId& run = folder.run();
  return folder.read_all(layout::closed(run)).and_then([&](const Buffer& mark) -> Result<> {
    if (!mark.empty()) return {};
    return read_newest_snapshot(folder, run).and_then([&](const StoredSnapshot& last) -> Result<> {
      if (last.generation == 0) return {};
      return mark_closed(folder.whole_store(), run, {last.generation, last.snapshot.published});
    });
  });
}

// The run is damaged, has gone, is another pool's or awaits `migrate`. Trying again would change nothing.
bool is_lasting(const Error& error) {
  return is_damage(error) || is_removal(error) || error.code == Code::kConflict;
}

Result<> mark_run(Store& store, const RunInfo& run, const PoolName& pool) {
  const RunId& id = run.declaration.id;
  if (id.uid.has_own_folder()) return {};
  const Result<bool> is_deleted = is_run_deleted(store, id);
  if (is_deleted != false) return is_deleted.map([](bool /*is_deleted*/) {});
  RunFolder folder(store, id);
  for (const Result<>& done : {note_if_unfinished(store, id, pool), mark_manifests(folder, run),
                               give_intact_mark(folder, run), fill_closing(folder)}) {
    if (!done && !is_lasting(done.error())) return done;
  }
  return {};
}

}  // namespace

Result<std::vector<RunId>> list_run_folders(Store& store) {
  const Result<std::vector<std::string>> names = list_names(store, "");
  if (!names) return fail(names.error());
  std::vector<RunId> all;
  for (const std::string& name : *names) {
    const Result<std::vector<std::string>> runs = list_names(store, layout::name_folder(name));
    if (!runs) return fail(runs.error());
    for (const std::string& run : *runs) all.push_back({name, run});
  }
  return all;
}

Result<> mark_earlier_runs(Store& store, const RunId& name, const PoolName& pool) {
  const Result<std::vector<RunInfo>> runs = runs_that_had_name(store, name);
  if (!runs) return is_lasting(runs.error()) ? Result<>() : fail(runs.error());
  for (const RunInfo& run : *runs) {
    if (const Result<> marked = mark_run(store, run, pool); !marked)
      return fail(marked.error().code, "{}: {}", to_string(name), marked.error().message);
  }
  return {};
}

Result<bool> is_upgraded(Store& store) { return has_file(store, kUpgraded); }

Result<> note_upgraded(Store& store) { return store.put(kUpgraded, {}); }

}  // namespace tp::upgrade
