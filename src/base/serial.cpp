#include "base/serial.hpp"

namespace tp {

msgpack::object_handle parse_msgpack(ByteSpan bytes) {
  constexpr size_t kMaxDepth = 16;
  const size_t most = bytes.size();  // No container can have more elements than the input has bytes.
  const msgpack::unpack_limit limit(most, most, most, most, most, kMaxDepth);
  const auto by_reference = [](msgpack::type::object_type, size_t, void*) { return true; };
  return msgpack::unpack(reinterpret_cast<const char*>(bytes.data()), bytes.size(), by_reference, nullptr,
                         limit);
}

}  // namespace tp
