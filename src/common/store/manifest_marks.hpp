// One absent file says nothing: a manifest may be lost or yet to come, and a step's data lost or deleted. So
// an empty mark follows each manifest, and goes before the step's data does. Steps of earlier releases have
// none. Every call blocks.
//
//   manifest  mark     data
//   absent    present  any      damage, also in the newest step
//   present   present  missing  damage
//   present   absent   missing  deleted, if `rm` has left the signs of a store that takes no write
#pragma once

#include <set>

#include "common/store/deletions.hpp"

namespace tp {

constexpr std::string_view kManifestMarkSuffix = ".ok";
std::string manifest_mark(const RunId& run, StepIndex step);

// Only for a manifest that is durable.
Result<> mark_manifest(Store& store, const RunId& run, StepIndex step);
// Durably.
Result<> unmark_manifests(Store& store, const RunId& run, const StepRange& steps);

// What one listing shows.
struct ListedManifests {
  std::map<uint64_t, uint64_t> sizes;
  std::set<StepIndex> marked;

  // Steps are published in order, so at least this many are.
  [[nodiscard]] StepIndex count() const;
};
Result<ListedManifests> list_manifests(Store& store, const RunId& run);

}  // namespace tp
