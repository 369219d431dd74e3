#pragma once

#include <filesystem>
#include <memory>

#include "operator/load/record.hpp"

namespace tp::load {

// A record that is being written. Threads and forked processes may all append whole lines to it.
class RecordFile {
 public:
  // Replaces any file of that name.
  static Result<std::unique_ptr<RecordFile>> create(const std::filesystem::path& path);
  RecordFile(const RecordFile&) = delete;
  RecordFile& operator=(const RecordFile&) = delete;
  ~RecordFile();

  Result<> append(std::string_view lines) const;

 private:
  explicit RecordFile(int descriptor) : descriptor_(descriptor) {}
  int descriptor_;
};

// Ties the monotonic clock to Unix time once, so that a record's times never jump.
class RecordClock {
 public:
  [[nodiscard]] Micros micros(Instant instant) const {
    return std::chrono::floor<std::chrono::microseconds>(instant.time_since_epoch() + offset_).count();
  }
  [[nodiscard]] Instant instant(Micros time) const {
    return Instant(std::chrono::microseconds(time) - offset_);
  }
  [[nodiscard]] Micros now() const { return micros(Instant::clock::now()); }

 private:
  Duration offset_ =
      std::chrono::system_clock::now().time_since_epoch() - Instant::clock::now().time_since_epoch();
};

}  // namespace tp::load
