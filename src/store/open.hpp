#pragma once

#include "store/store.hpp"

namespace tp {

// `location` is a folder, or "s3://BUCKET/PREFIX?endpoint=URL[,URL...]" with the usual AWS_* variables.
Result<std::unique_ptr<Store>> open_store(const std::string& location);

// For writers, at start-up: proves that create() is exclusive on this store. kInvalid if it is not.
Result<> check_exclusive_create(Store& store);

}  // namespace tp
