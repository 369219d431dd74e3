#include "common/net/thread_workers.hpp"

#include <array>
#include <atomic>

#include "common/base/crew.hpp"
#include "common/base/machine.hpp"
#include "common/env/courier.hpp"

namespace tp::net {
namespace {

constexpr Duration kSpareCorePoll = 200ms;
constexpr Duration kLongestWaitForACore = 10ms;  // A few of the kernel's time slices.

// Null if each of the process's cores has spare work already. Hundreds of connections may share one, and as
// many threads would together outweigh those that are waited for, whatever their priority. So would those of
// many processes, which shows in how long the loop's own thread waits.
std::shared_ptr<void> take_spare_core() {
  static std::atomic<unsigned> taken = 0;
  const bool is_free = taken++ < usable_cores() && recent_wait_for_a_core() <= kLongestWaitForACore;
  const std::shared_ptr<void> core(&taken, [](void* /*count*/) { --taken; });
  return is_free ? core : nullptr;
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
    spare_core_ = take_spare_core();
    spare_timer_ = spare_core_ ? 0 : loop_.at(loop_.now() + kSpareCorePoll, [this] { start_spare(); });
    if (!spare_core_) return;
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
