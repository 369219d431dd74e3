// Changing how many failures a running pool bears. These calls block.
#pragma once

#include <filesystem>
#include <functional>

#include "common/base/result.hpp"
#include "common/env/loop.hpp"

namespace tp {

// In etcd, and then in the operator's pool file, from which helpers restore an etcd that is lost.
Result<> change_failures(const std::filesystem::path& pool_file, uint32_t failures);

// Returns once the pool bears what it is set to, which must be `failures`. Meanwhile `progress` hears why
// not.
Result<> await_bearing(const std::filesystem::path& pool_file, uint32_t failures, Duration patience,
                       const std::function<void(const std::string&)>& progress);

}  // namespace tp
