// MessagePack encoding of plain structs. A struct lists its fields with MSGPACK_DEFINE and is written as
// an array. Add fields at the end only: a reader ignores extra ones and leaves missing ones at their default.
#pragma once

#include <array>
#include <cstring>
#include <msgpack.hpp>
#include <type_traits>
#include <utility>

#include "common/base/buffer.hpp"
#include "common/base/result.hpp"

// Enums travel as their number. Whoever decodes one checks its range.
namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {
  template <class E>
  struct convert<E, std::enable_if_t<std::is_enum_v<E>>> {
    const msgpack::object& operator()(const msgpack::object& object, E& value) const {
      value = static_cast<E>(object.as<std::underlying_type_t<E>>());
      return object;
    }
  };
  template <class E>
  struct pack<E, std::enable_if_t<std::is_enum_v<E>>> {
    template <class Stream>
    msgpack::packer<Stream>& operator()(msgpack::packer<Stream>& packer, const E& value) const {
      return packer.pack(static_cast<std::underlying_type_t<E>>(value));
    }
  };
  }  // namespace adaptor
}
}  // namespace msgpack

namespace tp {

// Most writes are of a byte or two, which are gathered inline: a string's append is a call into the library.
class StringWriter {
 public:
  [[gnu::always_inline]] void write(const char* data, size_t size) {
    if (size > gathered_.size() - used_) {
      spill(data, size);
    } else if (size > 0) {
      std::memcpy(gathered_.data() + std::exchange(used_, used_ + size), data, size);
    }
  }
  std::string take() { return std::move(bytes_.append(gathered_.data(), used_)); }

 private:
  [[gnu::noinline]] void spill(const char* data, size_t size) {
    bytes_.append(gathered_.data(), std::exchange(used_, 0)).append(data, size);
  }

  std::string bytes_;
  size_t used_ = 0;
  std::array<char, 512> gathered_;
};

template <class T>
std::string serialize(const T& value) {
  StringWriter writer;
  msgpack::pack(writer, value);
  return writer.take();
}

// Parses untrusted bytes with bounded depth and allocation. Throws on malformed input.
msgpack::object_handle parse_msgpack(ByteSpan bytes);

// kCorrupt if the bytes do not hold a T.
template <class T>
Result<T> deserialize(ByteSpan bytes) {
  try {
    T value{};
    parse_msgpack(bytes).get().convert(value);
    return value;
  } catch (const std::bad_alloc&) {  // It proves nothing of the bytes.
    return fail(Code::kUnavailable, "out of memory");
  } catch (const std::exception& error) {
    return fail(Code::kCorrupt, "malformed data: {}", error.what());
  }
}

}  // namespace tp
