// Writes of the small files in a helper's folder. They run in order, on other threads, so that a disk which
// hangs does not stop the loop.
#pragma once

#include <functional>
#include <future>

#include "common/base/parallel.hpp"

namespace tp {

class FolderWrites {
 public:
  void begin(std::function<void()> write) {
    const auto in_turn = [before = last_, write = std::move(write)] {
      if (before.valid()) before.get();
      write();
    };
    last_ = std::async(kOnAThreadIfAny, in_turn);
    if (last_.wait_for(kNoTime) == std::future_status::deferred) last_.wait();
  }
  // Returns when it is written, unless the disk seems to hang.
  void make(std::function<void()> write) {
    const bool is_behind = last_.valid() && last_.wait_for(kNoTime) != std::future_status::ready;
    begin(std::move(write));
    if (!is_behind) last_.wait_for(std::chrono::seconds(1));
  }
  void wait() const {
    if (last_.valid()) last_.wait();
  }

 private:
  static constexpr std::chrono::seconds kNoTime{0};

  std::shared_future<void> last_;
};

}  // namespace tp
