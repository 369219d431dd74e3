#include "common/base/serial.hpp"

namespace tp {

msgpack::object_handle parse_msgpack(ByteSpan bytes) {
  constexpr size_t kMaxDepth = 16;
  const size_t most = bytes.size();  // No container can have more elements than the input has bytes.
  const msgpack::unpack_limit limit(most, most, most, most, most, kMaxDepth);
  const auto by_reference = [](msgpack::type::object_type, size_t, void*) { return true; };
  // Most messages are tiny, and the default first chunk of 8 KiB takes the allocator's slow path for each.
  constexpr size_t kFirstChunkBytes = 960;
  auto zone = std::make_unique<msgpack::zone>(kFirstChunkBytes);
  const msgpack::object object = msgpack::unpack(*zone, reinterpret_cast<const char*>(bytes.data()),
                                                 bytes.size(), by_reference, nullptr, limit);
  return {object, std::move(zone)};
}

}  // namespace tp
