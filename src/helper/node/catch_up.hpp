// Makes sure that a helper's copy of etcd is not old.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

// Succeeds once the directory has every change that was made before this call. Takes a few seconds at most.
Task<Result<>> catch_up_with_etcd(Node& node);

}  // namespace tp
