// What `tidepool share` has a helper do. Both calls block.
#pragma once

#include "common/env/network.hpp"
#include "common/protocol/access.hpp"
#include "common/store/store.hpp"

namespace tp {

// The simulation's owner. kDenied unless `who` is that user, or holds the pool's key.
Result<std::string> owner_if_permitted(Store& store, const std::string& name, const Principal& who);

Result<Printout> share_as_ordered(Store& store, const ShareResults& order, const Principal& who);

}  // namespace tp
