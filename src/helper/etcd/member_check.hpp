// Finds the members of etcd that do not serve. Other calls need only a quorum, and never show them.
#pragma once

#include "helper/etcd/gateway.hpp"

namespace tp::etcd {

Task<Result<>> check_members(Loop& loop, Gateway& gateway);

}  // namespace tp::etcd
