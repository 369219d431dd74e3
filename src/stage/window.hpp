// How much a helper may have granted at once: only what it can finish soon, at the rate that it has seen. No
// I/O.
#pragma once

#include <cmath>

#include "env/loop.hpp"

namespace tp {

// What a block costs beyond its bytes, so that tiny blocks are counted too.
constexpr uint64_t kBlockOverheadBytes = uint64_t{64} << 10;

class Window {
 public:
  [[nodiscard]] bool has_room(uint64_t bytes) const {
    if (grants_ == 0) return true;
    const uint64_t total = granted_bytes_ + bytes;
    return total <= kLeastBytes || (total <= kMostBytes && time_for(total) <= kTransferTime);
  }
  void open(uint64_t bytes) {
    ++grants_;
    granted_bytes_ += bytes;
  }
  void close(uint64_t bytes) {
    --grants_;
    granted_bytes_ -= bytes;
  }

  // Accounts for the time since the last call, in which `bytes` arrived. Only time with work to do counts.
  void measure(Instant now, bool had_work, uint64_t bytes) {
    const double seconds = had_work ? to_seconds(now - measured_) : 0;
    const double kept = std::exp(-seconds / to_seconds(kMemory));
    if (had_work) busy_time_ += now - measured_;
    measured_ = now;
    recent_seconds_ = recent_seconds_ * kept + to_seconds(kMemory) * (1 - kept);
    recent_bytes_ = recent_bytes_ * kept + static_cast<double>(bytes);
  }

  [[nodiscard]] double bytes_per_second() const { return std::max(recent_bytes_ / recent_seconds_, 1e5); }
  [[nodiscard]] Duration time_for(uint64_t bytes) const {
    return from_seconds(std::min(static_cast<double>(bytes) / bytes_per_second(), 3600.0));
  }
  [[nodiscard]] Duration busy_time() const { return busy_time_; }
  [[nodiscard]] size_t grants() const { return grants_; }
  [[nodiscard]] uint64_t granted_bytes() const { return granted_bytes_; }

 private:
  static constexpr uint64_t kMostBytes = uint64_t{33} << 20;
  // Ranks that are slow to use their grants lower the rate too, and a smaller window would not help them.
  static constexpr uint64_t kLeastBytes = uint64_t{17} << 20;
  static constexpr Duration kTransferTime = 250ms;
  static constexpr Duration kMemory = 500ms;

  size_t grants_ = 0;
  uint64_t granted_bytes_ = 0;
  Instant measured_;
  Duration busy_time_{0};
  double recent_bytes_ = 4e6;  // A first guess of 200 MB/s, soon outweighed.
  double recent_seconds_ = 0.02;
};

}  // namespace tp
