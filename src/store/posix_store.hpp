// A store in a folder of a local or shared file system. It needs hard links.
#pragma once

#include "store/store.hpp"

namespace tp {

// The folder is made by the first write. kInvalid if something else is in its place.
Result<std::unique_ptr<Store>> open_posix_store(const std::string& folder);

}  // namespace tp
