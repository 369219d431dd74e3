// The `fast` mode: each group keeps only as many bit planes as its largest byte needs.
#pragma once

#include "common/codec/plane_stream.hpp"

namespace tp::codec {

class BitPlaneWriter final : public PlaneWriter {
 public:
  explicit BitPlaneWriter(uint8_t* output) : next_(output) {}
  void put_tag(uint8_t tag) override { *next_++ = tag; }
  void put_plane(Plane& plane, size_t words) override;
  uint8_t* finish() override { return next_; }

 private:
  uint8_t* next_;
};

class BitPlaneReader final : public PlaneReader {
 public:
  explicit BitPlaneReader(std::span<const uint8_t> input) : rest_(input) {}
  bool get_tag(uint8_t& tag) override;
  bool get_plane(Plane& plane, size_t words) override;
  bool skip_plane(Plane& plane, size_t words) override;
  [[nodiscard]] bool at_end() const override { return rest_.empty(); }

 private:
  std::span<const uint8_t> rest_;
};

}  // namespace tp::codec
