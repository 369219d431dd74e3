// Declarations and boxes in the user's terms, for messages.
#pragma once

#include <fmt/format.h>

#include "common/format/declaration.hpp"

namespace tp {

// "(4, 8)" for a 2D field: only the field's own axes.
template <class T, size_t kSize>
std::string axes_text(const FieldSpec& field, const std::array<T, kSize>& values) {
  return fmt::format("({})", fmt::join(own_axes(field, values), ", "));
}

// "start (0, 8), shape (4, 8)".
inline std::string box_text(const FieldSpec& field, const Box& box) {
  return fmt::format("start {}, shape {}", axes_text(field, box.first()), axes_text(field, box.lengths()));
}

// "float32", or "float32 x 3".
inline std::string type_text(Dtype dtype) {
  return values_in(dtype) == 1 ? name_of(dtype) : fmt::format("{} x {}", name_of(dtype), values_in(dtype));
}

// "128 MiB", or less for cells of under four bytes.
inline std::string block_limit_text(Dtype dtype) {
  return fmt::format("{} MiB", (kMaxBlockBytes >> 20U) * size_of(dtype) / counted_size(dtype));
}

// Any bytes, in quotes, shortened, and with nothing that a terminal would interpret.
std::string quoted_text(std::string_view text);

}  // namespace tp
