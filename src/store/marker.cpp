#include "store/marker.hpp"

#include <algorithm>
#include <functional>

#include "format/layout.hpp"
#include "store/results.hpp"
#include "store/s3_location.hpp"
#include "store/shard_markers.hpp"
#include "store/store_root.hpp"

namespace tp {
namespace {

// Version 0.1.0 left no marker in a bucket. What cannot be read counts as a store, and reports its own error.
bool shows_store(Store& store, const StoreEntry& entry) {
  const std::optional<std::string> name = layout::unescape(entry.name);
  if (!entry.is_folder || !name) return entry.name == kStoreMarker || entry.name == kShardMarker;
  const Result<std::vector<RunInfo>> runs = list_runs(store, *name);
  return !runs || !runs->empty();
}

bool is_whole_bucket(const std::string& location) {
  if (!location.starts_with(kS3Scheme)) return false;
  const Result<S3Location> parsed = parse_s3_location(location, process_environment);
  return parsed && parsed->prefix.empty();
}

}  // namespace

Result<> mark_store(Store& store) {
  for (Store* part : store.parts()) {
    const Result<bool> marked = has_file(*part, kStoreMarker).and_then([&](bool present) {
      return present ? Result<bool>(true) : part->create(kStoreMarker, {});
    });
    if (!marked) return fail(marked.error());
  }
  return {};
}

Result<> check_holds_store(Store& store, const std::string& location) {
  if (has_file(*store.parts().front(), kStoreMarker).value_or(false)) return {};
  const Result<std::vector<StoreEntry>> entries = store.list("");
  // A policy may let a reader list only its own simulation.
  if (!entries || (entries->empty() && is_whole_bucket(location))) return {};
  if (std::ranges::any_of(*entries, std::bind_front(shows_store, std::ref(store)))) return {};
  return fail(Code::kNotFound,
              "there is no store at '{}': it has neither a simulation nor the file {}; is the prefix right?",
              location, kStoreMarker);
}

}  // namespace tp
