#include "helper/node/tidy.hpp"

#include <set>

#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "common/store/run_files.hpp"

namespace tp {
namespace {

std::vector<std::string> names_other_than(std::span<const StoreEntry> files,
                                          const std::vector<std::string>& kept) {
  const std::set<std::string_view> named(kept.begin(), kept.end());
  std::vector<std::string> others;
  for (const StoreEntry& file : files) {
    if (!file.is_folder && !named.contains(file.name)) others.push_back(file.name);
  }
  return others;
}

Result<> remove_each(RunFolder& store, const StepName& step, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (Result<> removed = store.remove(layout::step_file(step.run, step.step, name)); !removed)
      return removed;
  }
  return {};
}

// While a file that the manifest names is missing, the others may have the only copies of its blocks.
Result<> remove_garbage(RunFolder& store, const StepName& step, const std::optional<Manifest>& manifest) {
  const Result<std::vector<StoreEntry>> files = store.list(layout::step_folder(step.run, step.step));
  if (!files) return fail(files.error());
  if (!manifest) return remove_each(store, step, names_other_than(*files, {}));
  if (names_other_than(*files, manifest->files).empty() || !has_all_files(*manifest, *files)) return {};
  const Result<> fits = read_run_info(store, step.run).and_then([&](const RunInfo& run) {
    return check_manifest(run.declaration, *manifest);
  });
  if (!fits) return is_damage(fits.error()) ? Result<>() : fits;
  return remove_all_but(store, step, manifest->files);
}

// Such a step is published, whether it was then damaged, or deleted by an earlier version and got a late
// pack.
Result<bool> is_listed_as_empty(Store& store, const StepName& step) {
  return list_numbered(store, layout::manifest_folder(step.run)).map([&](const auto& sizes) {
    return sizes.contains(step.step) && sizes.at(step.step) == 0;
  });
}

Result<bool> tidy_step(RunFolder& store, const StepName& step) {
  const Result<std::optional<Manifest>> manifest = read_unchecked_manifest(store, step.run, step.step);
  if (!manifest && manifest.error().code == Code::kNotFound) return false;
  if (!manifest) {
    const Result<bool> emptied =
        manifest.error().code == Code::kCorrupt ? is_listed_as_empty(store, step) : false;
    if (!emptied || !*emptied) return fail(emptied ? manifest.error() : emptied.error());
  }
  return store.sync(layout::manifest_folder(step.run))
      .and_then([&] { return manifest ? remove_garbage(store, step, *manifest) : Result<>(); })
      .map([] { return true; });
}

}  // namespace

Result<bool> tidy_if_published(Store& store, const StepName& step) {
  RunFolder folder(store, step.run);
  const Result<bool> published = tidy_step(folder, step);
  return !published && is_removal(published.error()) ? false : published;
}

Result<bool> clear_if_deleted(Store& store, const StepName& step) {
  RunFolder folder(store, step.run);
  const Result<bool> deleted = has_file(folder, layout::deleted(step.run)).and_then([&](bool is_marked) {
    return (is_marked ? remove_all_but(folder, step, {}) : Result<>()).map([&] { return is_marked; });
  });
  return !deleted && is_removal(deleted.error()) ? false : deleted;
}

Result<> remove_all_but(RunFolder& store, const StepName& step, const std::vector<std::string>& kept) {
  return store.list(layout::step_folder(step.run, step.step))
      .and_then([&](const std::vector<StoreEntry>& files) {
        return remove_each(store, step, names_other_than(files, kept));
      });
}

}  // namespace tp
