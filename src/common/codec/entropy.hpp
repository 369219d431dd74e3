// The `small` mode. Groups are sorted into streams by their bit width, which serves as a context, and zstd
// codes each stream. Narrow groups put two or four cells in a byte, so a cell can cost well under a bit.
#pragma once

#include "common/codec/group_sort.hpp"
#include "common/codec/plane_stream.hpp"

namespace tp::codec {

// A thread can use one writer or reader at a time.
class EntropyWriter final : public PlaneWriter {
 public:
  explicit EntropyWriter(std::span<uint8_t> output);
  void put_tag(uint8_t tag) override { *next_[0]++ = tag; }
  void put_plane(Plane& plane, size_t words) override;
  uint8_t* finish() override;

 private:
  std::span<uint8_t> output_;
  std::array<uint8_t*, kStreams> next_{};
};

class EntropyReader final : public PlaneReader {
 public:
  explicit EntropyReader(std::span<const uint8_t> input);
  bool get_tag(uint8_t& tag) override;
  bool get_plane(Plane& plane, size_t words) override;
  [[nodiscard]] bool at_end() const override { return intact_ && next_ == end_; }

 private:
  bool decompress(std::span<const uint8_t> input);

  std::array<const uint8_t*, kStreams> next_{};
  std::array<const uint8_t*, kStreams> end_{};
  bool intact_;
};

}  // namespace tp::codec
