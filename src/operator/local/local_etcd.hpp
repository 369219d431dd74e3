// A local pool's etcd members.
#pragma once

#include "operator/local/pool_folder.hpp"
#include "operator/local/waiting.hpp"

namespace tp::local {

// The members' URLs. Each must have a port.
std::vector<std::string> etcd_endpoints(const PoolFolder& folder);

// Starts the members that are not running, and returns once etcd answers. If one has to move to another port,
// the pool file is rewritten and running helpers are killed, to be started again with it. So they are if etcd
// has lost its data.
Result<> start_etcd(PoolFolder& folder, const Progress& progress);

bool etcd_has_stopped_member(const PoolFolder& folder);

void stop_etcd(const PoolFolder& folder);

}  // namespace tp::local
