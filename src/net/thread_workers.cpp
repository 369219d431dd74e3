#include "net/thread_workers.hpp"

#include <array>

#include "base/crew.hpp"
#include "env/courier.hpp"

namespace tp::net {
namespace {

class ThreadWorkers final : public Workers {
 public:
  explicit ThreadWorkers(Loop& loop) : courier_(loop) {}

  void run(Lane lane, std::function<void()> work, std::function<void()> done) override {
    crews_.at(static_cast<size_t>(lane))
        .add([this, work = std::move(work), done = std::move(done)]() mutable {
          work();
          // What `work` captured is destroyed on the loop too.
          courier_.deliver([work = std::move(work), done = std::move(done)] { done(); });
        });
  }

 private:
  Courier courier_;
  std::array<Crew, 7> crews_{{{"tp-control", 16},
                              {"tp-bulk", 16},
                              {"tp-analysis", 4, 10},
                              {"tp-plugin", 4, 10},
                              {"tp-proof", 16},
                              {"tp-spare", 1, 19},
                              {"tp-publish", 48}}};
};

}  // namespace

std::unique_ptr<Workers> make_thread_workers(Loop& loop) { return std::make_unique<ThreadWorkers>(loop); }

}  // namespace tp::net
