// Requests to the store that are held up, at any of their stages, until a plot lets them go.
#pragma once

#include <functional>
#include <set>
#include <utility>
#include <vector>

namespace tp::sim {

class Delays {
 public:
  // The stage that comes after so many others.
  void hold(uint64_t after) { due_.insert(stages_ + after); }
  // For each stage. If it is true, the caller passes what is to follow to keep().
  bool holds_next() { return due_.erase(stages_++) > 0; }
  void keep(std::function<void()> resume) { held_.push_back(std::move(resume)); }
  // Returns how many were held.
  size_t release() {
    const std::vector<std::function<void()>> held = std::exchange(held_, {});
    for (const auto& resume : held) resume();
    due_.clear();
    return held.size();
  }

 private:
  uint64_t stages_ = 0;
  std::set<uint64_t> due_;
  std::vector<std::function<void()>> held_;
};

}  // namespace tp::sim
