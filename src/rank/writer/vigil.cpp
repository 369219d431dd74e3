#include "rank/writer/vigil.hpp"

#include <condition_variable>

#include "rank/writer/thread.hpp"

namespace tp {
namespace {

// Most ranks close their connection only to exit.
constexpr Duration kTimeToExit = 1s;

class Vigils {
 public:
  // Never destroyed, since a static pool may be freed at any stage of exit. A forked child starts afresh.
  static Vigils& of_this_process() {
    static constinit std::atomic<Vigils*> current = nullptr;
    for (Vigils* known = current;;) {
      if (known != nullptr && known->process_ == getpid()) return *known;
      auto fresh = std::make_unique<Vigils>();
      if (current.compare_exchange_strong(known, fresh.get())) return *fresh.release();
    }
  }

  void begin(const BegunLaunch& launch, Instant end, const std::filesystem::path& path,
             const PoolFile& pool) {
    const std::lock_guard lock(mutex_);
    if (is_exiting_ || threads_.contains(launch.wish.id)) return;
    // They must end before the libraries that they use clean up.
    if (threads_.empty() && std::atexit([] { of_this_process().end_all(); }) != 0) return;
    const auto body = [this, launch, end, path, pool] { keep(launch, end, path, pool); };
    threads_.emplace(launch.wish.id, start_background_thread("tidepool-vigil", body));
  }

 private:
  void keep(const BegunLaunch& launch, Instant end, const std::filesystem::path& path, const PoolFile& pool) {
    if (exits_before(std::chrono::steady_clock::now() + kTimeToExit)) return;
    try {
      Connection connection(path, pool, Encode::kRank, std::nullopt);
      connection.show_life(launch);
      exits_before(end);
    } catch (const std::exception&) {
      // A late machine is then refused, and says why.
    }
  }

  bool exits_before(Instant when) {
    std::unique_lock lock(mutex_);
    return exiting_.wait_until(lock, when, [this] { return is_exiting_; });
  }

  void end_all() {
    std::unique_lock lock(mutex_);
    is_exiting_ = true;
    auto threads = std::exchange(threads_, {});
    lock.unlock();
    exiting_.notify_all();
    for (auto& [run, thread] : threads) thread.join();
  }

  const pid_t process_ = getpid();
  std::mutex mutex_;
  std::condition_variable exiting_;
  bool is_exiting_ = false;
  std::map<RunId, std::thread> threads_;
};

}  // namespace

void keep_vigil(const BegunLaunch& launch, const std::filesystem::path& path, const PoolFile& pool) {
  const Instant end = launch.starter.branch.value_or(Branch()).began + kLaunchSpread;
  if (std::chrono::steady_clock::now() >= end) return;
  try {
    Vigils::of_this_process().begin(launch, end, path, pool);
  } catch (const std::exception&) {
    // Closing must not fail for this.
  }
}

}  // namespace tp
