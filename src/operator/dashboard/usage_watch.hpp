// Keeps measuring what each user has in the store, on a thread of its own.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "common/usage/store_usage.hpp"

namespace tp::dashboard {

class UsageWatch {
 public:
  UsageWatch(std::string store, Duration least_rest);

  // Without `simulations`. It has an error and no users if the store could not be read.
  [[nodiscard]] StoreUsage latest();

 private:
  void keep_measuring(const std::stop_token& stop, const std::string& store, Duration least_rest);

  std::mutex mutex_;
  StoreUsage latest_{.errors = {"the store is still being measured"}};
  std::jthread thread_;
};

}  // namespace tp::dashboard
