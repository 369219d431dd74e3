#pragma once

#include <memory>

#include "common/env/loop.hpp"

namespace tp {

// Carries results from other threads to a real loop. What has not arrived when it is destroyed never does.
class Courier {
 public:
  explicit Courier(Loop& loop) : loop_(loop) {}

  void deliver(std::function<void()> work) const {
    loop_.post([alive = std::weak_ptr(alive_), work = std::move(work)] {
      if (!alive.expired()) work();
    });
  }

 private:
  Loop& loop_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace tp
