// Tells a store, or one shard of it, from any other: by a random id, which a copy of it shares. These calls
// block.
#pragma once

#include "common/store/store.hpp"

namespace tp {

// A lifecycle rule or a purge takes the marker first, since it is the oldest file.
constexpr const char* kMarkerAdvice = "if that file was deleted, `tidepool take-over` puts it back";

std::string draw_store_id();
// Empty if it has none yet.
Result<std::string> read_store_id(Store& part);
// Stands for a whole store in etcd.
Result<uint64_t> hash_store_id(Store& store);
// Gives it one if need be. Callers that race get the same.
Result<std::string> settle_store_id(Store& part);

// A bucket that counts as down while it lacks the first id that it has shown, as when its server has started
// without its volume. store_root.hpp does that for a folder.
std::unique_ptr<Store> keeping_identity(std::unique_ptr<Store> bucket);

}  // namespace tp
