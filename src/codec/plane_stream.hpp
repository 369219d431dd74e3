// Where byte planes of residuals go to be stored. Each codec mode has a writer and a reader.
#pragma once

#include "codec/lorenzo.hpp"

namespace tp::codec {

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
  [[nodiscard]] virtual bool at_end() const = 0;
};

}  // namespace tp::codec
