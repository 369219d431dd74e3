// Working memory that a thread keeps from call to call, because fresh pages are slow to touch.
#pragma once

#include <bit>
#include <cstdlib>
#include <memory>

#include "common/base/memory_reserve.hpp"
#include "common/base/result.hpp"
#include "common/codec/cells.hpp"

namespace tp::codec {

// An aligned array that can be read `lead_bytes` before its start, where it holds zeros, and written a
// little past its end. Pages that are never used take no memory.
class Scratch {
 public:
  explicit Scratch(size_t bytes, size_t lead_bytes = kVectorBytes) {
    size_t room = bytes + kOverrunBytes + kVectorBytes;
    memory_.reset(
        static_cast<std::byte*>(allocate_or_throw([&] { return std::calloc(lead_bytes + room, 1); })));
    start_ = memory_.get() + lead_bytes;
    std::align(kVectorBytes, bytes + kOverrunBytes, start_, room);
  }

  template <class T>
  [[nodiscard]] T* as() const {
    return static_cast<T*>(start_);
  }

 private:
  static constexpr size_t kOverrunBytes = kWordCells * sizeof(uint64_t);
  struct Free {
    void operator()(std::byte* memory) const { std::free(memory); }
  };

  std::unique_ptr<std::byte, Free> memory_;
  void* start_ = nullptr;
};

// For an array whose size has no simple limit. What it held is lost when it grows.
class GrowingScratch {
 public:
  template <class T>
  [[nodiscard]] T* as(size_t count) {
    // NOLINTNEXTLINE(bugprone-sizeof-expression): T may be a pointer.
    if (const size_t bytes = count * sizeof(T); bytes > bytes_) {
      scratch_ = Scratch(std::bit_ceil(bytes));
      bytes_ = std::bit_ceil(bytes);
    }
    return scratch_.as<T>();
  }

 private:
  Scratch scratch_{0};
  size_t bytes_ = 0;
};

}  // namespace tp::codec
