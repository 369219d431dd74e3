#include "common/store/marker.hpp"

#include <algorithm>

#include "common/format/layout.hpp"
#include "common/store/ballast.hpp"
#include "common/store/identity.hpp"
#include "common/store/results.hpp"
#include "common/store/s3_location.hpp"
#include "common/store/shard_markers.hpp"
#include "common/store/store_root.hpp"

namespace tp {
namespace {

// What cannot be read counts as a run, and reports its own error.
bool shows_run(Store& store, const std::string& folder) {
  return has_file(store, folder + "/declaration").value_or(true);
}

// Version 0.1.0 left no marker in a bucket, so a simulation counts too. Each look is a request, and a
// simulation's own folder can have thousands of runs: the first one settles either question.
bool shows_store(Store& store, const std::vector<StoreEntry>& entries) {
  const auto is_marker = [](const StoreEntry& entry) {
    return entry.name == kStoreMarker || entry.name == kShardMarker;
  };
  const auto is_named = [](const StoreEntry& entry) {
    return entry.is_folder && layout::unescape(entry.name);
  };
  if (std::ranges::any_of(entries, is_marker)) return true;
  for (const StoreEntry& entry : entries) {
    if (!is_named(entry)) continue;
    const Result<std::vector<StoreEntry>> inside = store.list(entry.name);
    if (!inside) return true;
    for (const StoreEntry& child : *inside) {
      if (!child.is_folder && child.name == "declaration") return false;
    }
    for (const StoreEntry& child : *inside) {
      if (is_named(child) && shows_run(store, entry.name + '/' + child.name)) return true;
    }
  }
  return false;
}

bool is_whole_bucket(const std::string& location) {
  if (!location.starts_with(kS3Scheme)) return false;
  const Result<S3Location> parsed = parse_s3_location(location, process_environment);
  return parsed && parsed->prefix.empty();
}

}  // namespace

Result<> mark_store(Store& store) {
  if (const Result<std::string> id = settle_store_id(*store.parts().front()); !id) return fail(id.error());
  // A first write fixes the list of shards. It must not be left to a whole pool's helpers to agree on.
  if (store.parts().size() > 1) {
    if (const Result<bool> fixed = store.create(kStoreMarker, {}); !fixed) return fail(fixed.error());
  }
  std::ignore = restore_control_ballast(store);  // A full store is still to be used.
  return {};
}

Result<bool> shows_a_store(Store& store) {
  return store.list("").map([&](const auto& entries) { return shows_store(store, entries); });
}

Result<> check_holds_store(Store& store, const std::string& location) {
  if (has_file(*store.parts().front(), kStoreMarker).value_or(false)) return {};
  const Result<std::vector<StoreEntry>> entries = store.list("");
  // A policy may let a reader list only its own simulation.
  if (!entries || (entries->empty() && is_whole_bucket(location))) return {};
  if (shows_store(store, *entries)) return {};
  return fail(Code::kNotFound,
              "there is no store at '{}': it has neither a simulation nor the file {}; is the prefix right?",
              location, kStoreMarker);
}

}  // namespace tp
