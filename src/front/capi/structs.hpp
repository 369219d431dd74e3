// Reads the structs of callers that may have been built with another version's headers.
#pragma once

#include <tidepool/steps.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "common/base/buffer.hpp"
#include "front/capi/boundary.hpp"

namespace tp::capi {

// The size that each struct had in the first release.
constexpr size_t first_size(const tidepool_options* /*tag*/) { return offsetof(tidepool_options, uplink); }
constexpr size_t first_size(const tidepool_field* /*tag*/) { return offsetof(tidepool_field, components); }
constexpr size_t first_size(const tidepool_declaration* /*tag*/) {
  return offsetof(tidepool_declaration, attributes);
}
constexpr size_t first_size(const tidepool_block* /*tag*/) { return offsetof(tidepool_block, values); }
constexpr size_t first_size(const tidepool_array* /*tag*/) { return sizeof(tidepool_array); }

// A caller built with an earlier header passes a shorter struct, whose missing members are zero. One built
// with a later header passes a longer one, which is fine while it uses nothing new.
template <class Struct>
Result<Struct> read_struct(const Struct* given, const char* name) {
  constexpr size_t kMaxStructBytes = 4096;
  if (given == nullptr) return null_argument(name);
  const size_t size = given->struct_size;
  if (size < first_size(given) || size > kMaxStructBytes || size % alignof(Struct) != 0) {
    return fail(Code::kInvalid, "struct_size is {}: set it to sizeof({})", size, name);
  }
  const size_t known = std::min(size, sizeof(Struct));
  const ByteSpan unknown = ByteSpan(reinterpret_cast<const std::byte*>(given), size).subspan(known);
  if (std::ranges::any_of(unknown, [](std::byte byte) { return byte != std::byte{0}; })) {
    return fail(Code::kInvalid, "{} uses a member that Tidepool {} does not have", name, tidepool_version());
  }
  Struct whole{};
  std::memcpy(&whole, given, known);
  return whole;
}

// In an array of the caller's structs.
template <class Struct>
const Struct* next_struct(const Struct* given) {
  return reinterpret_cast<const Struct*>(reinterpret_cast<const std::byte*>(given) + given->struct_size);
}

template <class T>
std::optional<T> optional_at(const T* pointer) {
  return pointer == nullptr ? std::nullopt : std::optional(*pointer);
}

}  // namespace tp::capi
