// A fixture for tests that run on the real loop.
#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <random>

#include "common/net/event_loop.hpp"
#include "support/scratch_folder.hpp"

namespace tp {

class RealLoopTest : public testing::Test {
 protected:
  explicit RealLoopTest(size_t haulers = 0) : loop(EventLoop::create(haulers)) {}

  void run_for(Duration time) {
    loop->at(loop->now() + time, [this] { loop->stop(); });
    loop->run();
  }

  // False if `condition` never held. The limit only keeps a broken test from hanging.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    const Instant deadline = loop->now() + 60s;
    while (!condition()) {
      if (loop->now() > deadline) return false;
      run_for(1ms);
    }
    return true;
  }

  // Runs the loop until the callback that `start` is given has been called.
  template <class T, class Start>
  T await(Start start) {
    const auto result = std::make_shared<std::optional<T>>();
    start([result](T value) { result->emplace(std::move(value)); });
    invariant(run_until([&] { return result->has_value(); }), "the callback is called");
    return std::move(**result);
  }

  std::unique_ptr<EventLoop> loop;
};

inline std::string noise(size_t size, uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

}  // namespace tp
