#include "common/base/parallel.hpp"

#include <algorithm>
#include <atomic>
#include <vector>

namespace tp {

Result<> for_each_in_parallel(size_t count, size_t threads, const std::function<Result<>(size_t)>& work) {
  std::atomic<size_t> next = 0;
  const auto take_work = [&]() -> Result<> {
    for (size_t item = next++; item < count; item = next++) {
      if (Result<> done = work(item); !done) {
        next = count;
        return done;
      }
    }
    return {};
  };
  std::vector<std::future<Result<>>> others;
  for (size_t thread = 1; thread < std::min(threads, count); ++thread) {
    others.push_back(std::async(kOnAThreadIfAny, take_work));
  }
  Result<> outcome = take_work();
  for (auto& other : others) {
    if (Result<> done = other.get(); outcome) outcome = std::move(done);
  }
  return outcome;
}

}  // namespace tp
