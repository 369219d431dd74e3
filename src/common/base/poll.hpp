#pragma once

#include <chrono>
#include <thread>

namespace tp {

// Blocks, and asks every 20 ms. False if `done` was not true within `limit`.
template <class Condition>
bool poll_until(std::chrono::nanoseconds limit, Condition done) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!done()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return true;
}

}  // namespace tp
