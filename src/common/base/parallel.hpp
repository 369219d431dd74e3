#pragma once

#include <functional>
#include <future>

#include "common/base/result.hpp"

namespace tp {

// For std::async(). A process at its limit of threads then does the work when it waits for the result.
constexpr std::launch kOnAThreadIfAny = std::launch::async | std::launch::deferred;

// Calls work(0) to work(count - 1) on up to `threads` threads, the caller's among them, and waits for them.
// Starts no more calls after one has failed, and returns that error.
Result<> for_each_in_parallel(size_t count, size_t threads, const std::function<Result<>(size_t)>& work);

}  // namespace tp
