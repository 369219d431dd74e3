// Where byte planes of residuals go to be stored. Each codec mode has a writer and a reader.
#pragma once

#include "common/codec/codec.hpp"
#include "common/codec/lorenzo.hpp"

namespace tp::codec {

// Codes, runs and escapes can each come to a little over a chunk, before the raw form wins.
constexpr size_t kMaxBodyBytes = 7 * kMaxChunkBytes / 2;

// Both modes give a word's two groups their widths in the halves of a byte. False if any is above 8.
inline bool are_widths(std::span<const uint8_t> bytes) {
  uint64_t too_wide = 0;
  const auto check = [&](uint64_t eight) {
    constexpr uint64_t kOnes = 0x1111111111111111;
    too_wide |= eight & ((eight & 7 * kOnes) + 7 * kOnes) & 8 * kOnes;
  };
  for (; bytes.size() >= 8; bytes = bytes.subspan(8)) check(load<uint64_t>(bytes.data()));
  for (const uint8_t byte : bytes) check(byte);
  return too_wide == 0;
}

class PlaneWriter {
 public:
  virtual ~PlaneWriter() = default;
  virtual void put_tag(uint8_t tag) = 0;
  // Takes the first `words` words, and may overwrite the plane.
  virtual void put_plane(Plane& plane, size_t words) = 0;
  // Returns the end of the output.
  virtual uint8_t* finish() = 0;
};

// Safe on any bytes. After a failure the reader is of no more use.
class PlaneReader {
 public:
  virtual ~PlaneReader() = default;
  [[nodiscard]] virtual bool get_tag(uint8_t& tag) = 0;
  [[nodiscard]] virtual bool get_plane(Plane& plane, size_t words) = 0;
  // Fails as get_plane() would, and may leave the plane as it is.
  [[nodiscard]] virtual bool skip_plane(Plane& plane, size_t words) { return get_plane(plane, words); }
  [[nodiscard]] virtual bool at_end() const = 0;
};

}  // namespace tp::codec
