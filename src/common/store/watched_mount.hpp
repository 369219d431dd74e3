// A call on a mount that hangs never returns, and takes its thread with it. With many shards, the threads of
// whatever work asks each of them in turn would soon all be gone. So a helper opens one file of the shard on
// a thread of its own before it calls, and fails the call as in an outage if that takes too long.
//
// A call that begins just as the mount hangs still waits for it.
#pragma once

#include <chrono>

#include "common/store/store.hpp"

namespace tp {

// `shard` must not touch the folder before its first call.
std::unique_ptr<Store> watching_mount(std::string folder, std::unique_ptr<Store> shard,
                                      std::chrono::milliseconds patience = std::chrono::seconds(5));

}  // namespace tp
