#pragma once

#include <chrono>

#include "common/store/store.hpp"

namespace tp {

// A folder store that must exist and does not is down, since its file system may not be mounted yet.
enum class StoreAge : uint8_t {
  kMayBeNew,   // The first write makes it.
  kMustExist,  // With its marker.
  kMayBeCopy,  // With its marker or with a simulation, so that a copy of one simulation opens too.
};

// `location` is a folder, "s3://BUCKET/PREFIX?endpoint=URL[,URL...]" with the usual AWS_* variables, or
// "shards://LOCATION|LOCATION..." (docs/stores.md). Reads from the store, to see that it answers and is not
// sharded in another way (kInvalid). Writes nothing. For `throttling_limit` in each call, a server's request
// to slow down does not count as a failure. That is for callers who have no retries of their own.
Result<std::unique_ptr<Store>> open_store(const std::string& location, StoreAge age = StoreAge::kMayBeNew,
                                          std::chrono::seconds throttling_limit = {});

}  // namespace tp
