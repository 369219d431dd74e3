#include "common/store/watched_mount.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "common/store/forwarding_store.hpp"
#include "common/store/shard_markers.hpp"

namespace tp {
namespace {

class WatchedMount final : public ForwardingStore {
 public:
  WatchedMount(std::string folder, std::unique_ptr<Store> shard, std::chrono::milliseconds patience)
      : folder_(std::move(folder)), shard_(std::move(shard)), patience_(patience) {}

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds kAnswerLasts{100};

  // Its thread may outlive the store.
  struct Look {
    std::mutex mutex;
    std::condition_variable ended;
    std::optional<Clock::time_point> began;  // Of one that is under way.
    Clock::time_point trusted_until;
  };

  // An error is an answer too. Unlike stat(), open() asks the server of a network file system.
  static void run(const std::shared_ptr<Look>& look, const std::string& marker) {
    if (const int file = ::open(marker.c_str(), O_RDONLY | O_CLOEXEC); file >= 0) ::close(file);
    const std::scoped_lock lock(look->mutex);
    look->began.reset();
    look->trusted_until = Clock::now() + kAnswerLasts;
    look->ended.notify_all();
  }

  [[nodiscard]] Result<Store*> target() const override {
    std::unique_lock lock(look_->mutex);
    if (Clock::now() < look_->trusted_until) return shard_.get();
    if (!look_->began) {
      try {
        std::thread(run, look_, fmt::format("{}/{}", folder_, kShardMarker)).detach();
      } catch (const std::system_error&) {
        return shard_.get();  // The process is at its limit of threads.
      }
      look_->began = Clock::now();
    }
    const Clock::time_point began = *look_->began;
    if (look_->ended.wait_until(lock, began + patience_, [&] { return look_->began != began; }))
      return shard_.get();
    return fail(Code::kTimeout, "{} does not answer", folder_);
  }

  const std::string folder_;
  const std::unique_ptr<Store> shard_;
  const std::chrono::milliseconds patience_;
  const std::shared_ptr<Look> look_ = std::make_shared<Look>();
};

}  // namespace

std::unique_ptr<Store> watching_mount(std::string folder, std::unique_ptr<Store> shard,
                                      std::chrono::milliseconds patience) {
  return std::make_unique<WatchedMount>(std::move(folder), std::move(shard), patience);
}

}  // namespace tp
