// One helper as a process: the real network, disk, etcd and store, wired into a Helper.
#pragma once

#include "common/pool/pool_file.hpp"
#include "helper/core/helper.hpp"

namespace tp {

// What is left empty gets a default.
struct HelperProcessOptions {
  std::string release;
  HelperConfig config;    // `dir` is needed. `address` is the one to advertise, and may be just a host.
  Address listen;         // "host:port", "host" or ":port".
  std::string interface;  // A name or a subnet, whose address it advertises.
};

// Serves until SIGTERM or SIGINT, drains, and returns. It takes over the process's signals, log and allocator
// settings, so call it before any thread is started.
Result<> run_helper_process(const PoolFile& pool, HelperProcessOptions options);

}  // namespace tp
