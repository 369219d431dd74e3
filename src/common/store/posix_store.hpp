// A store in a folder of a local or shared file system. It needs hard links.
#pragma once

#include "common/store/open.hpp"

namespace tp {

// kInvalid if something else is in the folder's place.
Result<std::unique_ptr<Store>> open_posix_store(const std::string& folder, StoreAge age);

}  // namespace tp
