// Nobody has to remember `tidepool upgrade`: the oldest helper marks the runs of earlier releases, once for
// each store.
#pragma once

#include "helper/node/node.hpp"

namespace tp::upgrade {

// Ends once the store is upgraded.
Task<> upgrade_store_when_oldest(Node& node);

}  // namespace tp::upgrade
