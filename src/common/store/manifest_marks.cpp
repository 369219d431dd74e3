#include "common/store/manifest_marks.hpp"

#include "common/format/layout.hpp"

namespace tp {

std::string manifest_mark(const RunId& run, StepIndex step) {
  return layout::manifest(run, step).append(kManifestMarkSuffix);
}

// Empty files cannot differ, so it takes one request.
Result<> mark_manifest(Store& store, const RunId& run, StepIndex step) {
  return store.create_agreed(manifest_mark(run, step), {}).map([](bool /*is_first*/) {});
}

Result<> unmark_manifests(Store& store, const RunId& run, const StepRange& steps) {
  return list_manifests(store, run)
      .and_then([&](const ListedManifests& listed) {
        const std::vector<StepIndex> marked(listed.marked.lower_bound(steps.from),
                                            listed.marked.lower_bound(std::max(steps.from, steps.to)));
        return store.overlap(marked.size(),
                             [&](size_t at) { return store.remove(manifest_mark(run, marked[at])); });
      })
      .and_then([&] { return store.sync(layout::manifest_folder(run)); });
}

StepIndex ListedManifests::count() const {
  return std::max(sizes.empty() ? 0 : sizes.rbegin()->first + 1, marked.empty() ? 0 : *marked.rbegin() + 1);
}

Result<ListedManifests> list_manifests(Store& store, const RunId& run) {
  return store.list(layout::manifest_folder(run)).map([](const std::vector<StoreEntry>& entries) {
    ListedManifests listed;
    for (const StoreEntry& entry : entries) {
      const bool is_mark = entry.name.ends_with(kManifestMarkSuffix);
      const std::optional<uint64_t> step =
          layout::number_in(std::string_view(entry.name)
                                .substr(0, entry.name.size() - (is_mark ? kManifestMarkSuffix.size() : 0)));
      if (!step || entry.is_folder) continue;
      if (is_mark) {
        listed.marked.insert(*step);
      } else {
        listed.sizes.emplace(*step, entry.size);
      }
    }
    return listed;
  });
}

}  // namespace tp
