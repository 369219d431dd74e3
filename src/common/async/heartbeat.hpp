#pragma once

#include "common/async/rpc.hpp"

namespace tp {

// Reports progress to a caller at a steady pace, for as long as it exists.
class Heartbeat {
 public:
  Heartbeat(Loop& loop, Caller caller, Duration period, const size_t* progress = nullptr)
      : loop_(loop), caller_(std::move(caller)), period_(period), progress_(progress) {
    schedule();
  }
  Heartbeat(const Heartbeat&) = delete;
  Heartbeat& operator=(const Heartbeat&) = delete;
  ~Heartbeat() { loop_.cancel(timer_); }

 private:
  void schedule() {
    timer_ = loop_.at(loop_.now() + period_, [this] {
      caller_.report_progress(progress_ != nullptr ? *progress_ : 0);
      schedule();
    });
  }

  Loop& loop_;
  Caller caller_;
  Duration period_;
  const size_t* progress_;
  Loop::TimerId timer_ = 0;
};

}  // namespace tp
