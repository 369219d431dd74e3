#pragma once

#include "common/format/envelope.hpp"

namespace tp {

// A fuzzer cannot guess a checksum, so its input gets a right one.
inline Buffer enveloped(FileKind kind, const uint8_t* data, size_t size) {
  return wrap_bytes(kind, {reinterpret_cast<const char*>(data), size});
}

}  // namespace tp
