// When to ask for a size, and when to ask again. No I/O.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/env/loop.hpp"

namespace tp::scaling {

// A new size is asked for at once. While the pool has another, the request is repeated, and ever more rarely
// if that changes nothing: each one may start jobs that only fail.
class Requests {
 public:
  explicit Requests(Duration first_reminder) : first_reminder_(first_reminder) {}

  // Whether to ask for `size` now. `waited` is the time since the last request ended.
  bool due(int size, int active, Duration waited) {
    if (std::exchange(active_, active) != active) patience_ = 1;
    if (std::exchange(asked_, size).value_or(active) != size) return true;
    if (active == size || waited < patience_ * first_reminder_) return false;
    patience_ = std::min(2 * patience_, kMostPatience);
    return true;
  }

 private:
  static constexpr int kMostPatience = 16;

  Duration first_reminder_;
  int patience_ = 1;
  int active_ = 0;
  std::optional<int> asked_;
};

}  // namespace tp::scaling
