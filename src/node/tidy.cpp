#include "node/tidy.hpp"

#include <set>

#include "format/envelope.hpp"
#include "format/layout.hpp"
#include "format/manifest.hpp"

namespace tp {

Result<bool> tidy_if_published(Store& store, const StepName& step) {
  const Result<Buffer> bytes = store.read_all(layout::manifest(step.run, step.step));
  if (!bytes && bytes.error().code == Code::kNotFound) return false;
  if (!bytes) return fail(bytes.error());
  const Result<Manifest> manifest =
      bytes->empty() ? Manifest{} : unwrap<Manifest>(FileKind::kManifest, bytes->span());
  if (!manifest) return fail(manifest.error());
  return store.sync(layout::manifest_folder(step.run))
      .and_then([&] { return remove_all_but(store, step, manifest->files); })
      .map([] { return true; });
}

Result<> remove_all_but(Store& store, const StepName& step, const std::vector<std::string>& kept) {
  const Result<std::vector<StoreEntry>> files = store.list(layout::step_folder(step.run, step.step));
  if (!files) return fail(files.error());
  const std::set<std::string_view> named(kept.begin(), kept.end());
  for (const StoreEntry& file : *files) {
    if (file.is_folder || named.contains(file.name)) continue;
    if (Result<> removed = store.remove(layout::step_file(step.run, step.step, file.name)); !removed)
      return removed;
  }
  return {};
}

}  // namespace tp
