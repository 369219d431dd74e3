#include "common/net/thread_workers.hpp"

#include <array>
#include <atomic>

#include "common/base/crew.hpp"
#include "common/base/machine.hpp"
#include "common/base/result.hpp"
#include "common/env/courier.hpp"

namespace tp::net {
namespace {

constexpr Duration kSpareCorePoll = 200ms;
constexpr Duration kLongestWaitForACore = 10ms;  // A few of the kernel's time slices.

// Hundreds of connections may share a core, and as many threads would together outweigh those that are waited
// for, whatever their priority. So a process has at most one for each of its cores. Those of many processes
// show in how long the loop's thread waits for a core. The error says when to try again.
tl::expected<std::shared_ptr<void>, Duration> take_spare_core() {
  static std::atomic<unsigned> taken = 0;
  const bool is_free = taken++ < usable_cores();
  std::shared_ptr<void> core(&taken, [](void* /*count*/) { --taken; });
  if (!is_free) return tl::unexpected(kSpareCorePoll);
  const Duration wait = recent_wait_for_a_core();
  if (wait > kLongestWaitForACore) return tl::unexpected(std::min(2 * wait, kSpareCorePoll));
  return core;
}

class ThreadWorkers final : public Workers {
 public:
  explicit ThreadWorkers(Loop& loop) : loop_(loop), courier_(loop) {}
  ThreadWorkers(const ThreadWorkers&) = delete;
  ThreadWorkers& operator=(const ThreadWorkers&) = delete;
  ~ThreadWorkers() override {
    if (spare_timer_ != 0) loop_.cancel(spare_timer_);
  }

  void run(Lane lane, std::function<void()> work, std::function<void()> done) override {
    if (lane != Lane::kSpare) return start(lane, std::move(work), std::move(done));
    spare_.emplace_back(std::move(work), std::move(done));
    if (spare_.size() == 1) start_spare();
  }

 private:
  void start_spare() {
    const auto core = take_spare_core();
    spare_timer_ = core ? 0 : loop_.at(loop_.now() + core.error(), [this] { start_spare(); });
    if (!core) return;
    spare_core_ = *core;
    start(Lane::kSpare, std::move(spare_.front().first), [this] {
      const std::function<void()> done = std::move(spare_.front().second);
      spare_.pop_front();
      spare_core_.reset();
      if (!spare_.empty()) start_spare();
      done();
    });
  }

  void start(Lane lane, std::function<void()> work, std::function<void()> done) {
    crews_.at(static_cast<size_t>(lane))
        .add([this, work = std::move(work), done = std::move(done)]() mutable {
          work();
          // What `work` captured is destroyed on the loop too.
          courier_.deliver([work = std::move(work), done = std::move(done)] { done(); });
        });
  }

  Loop& loop_;
  std::deque<std::pair<std::function<void()>, std::function<void()>>> spare_;  // Work, and what follows it.
  std::shared_ptr<void> spare_core_;
  Loop::TimerId spare_timer_ = 0;
  Courier courier_;
  std::array<Crew, 9> crews_{{{"tp-control", 16},
                              {"tp-bulk", 48},
                              {"tp-analysis", 4, 10},
                              {"tp-plugin", 256, 10},
                              {"tp-proof", 16},
                              {"tp-spare", 1, 19},
                              {"tp-publish", 48},
                              {"tp-upkeep", 8, 15},
                              {"tp-owners", 8}}};
};

}  // namespace

std::unique_ptr<Workers> make_thread_workers(Loop& loop) { return std::make_unique<ThreadWorkers>(loop); }

}  // namespace tp::net
