#include "operator/dashboard/usage_watch.hpp"

#include "results/reader/reader.hpp"

namespace tp::dashboard {

UsageWatch::UsageWatch(std::string store, Duration least_rest)
    : thread_(std::bind_front(&UsageWatch::keep_measuring, this), std::move(store), least_rest) {}

StoreUsage UsageWatch::latest() {
  const std::lock_guard lock(mutex_);
  return latest_;
}

void UsageWatch::keep_measuring(const std::stop_token& stop, const std::string& store, Duration least_rest) {
  std::condition_variable_any stopped;
  for (StoreUsage before; !stop.stop_requested();) {
    const Instant began = Instant::clock::now();
    Result<StoreUsage> usage =
        Reader::open(store, /*throttling_limit=*/{}).and_then([&](const Reader& reader) {
          return measure_store(reader.store(), before, began, stop);
        });
    std::unique_lock lock(mutex_);
    latest_ =
        usage ? StoreUsage{usage->users, {}, usage->errors} : StoreUsage{.errors = {usage.error().message}};
    if (usage) before = std::move(*usage);
    stopped.wait_for(lock, stop, std::max(least_rest, kRestAfterASurvey * (Instant::clock::now() - began)),
                     [] { return false; });
  }
}

}  // namespace tp::dashboard
