// ADIOS2's types and dimensions.
#pragma once

#include <adios2/common/ADIOSMacros.h>
#include <adios2/common/ADIOSTypes.h>
#include <adios2/cxx/Types.h>
#include <fmt/format.h>

#include <cstring>
#include <numeric>
#include <tidepool/types.hpp>

#include "refuse.hpp"

namespace tp::adios {

using adios2::Dims;

// Calls `use` with a value of the type that has this name in ADIOS2.
template <class Use>
void with_type(const std::string& name, const Use& use) {
#define TIDEPOOL_TRY(T) \
  if (name == adios2::GetType<T>()) return use(std::type_identity_t<T>());
  ADIOS2_FOREACH_STDTYPE_1ARG(TIDEPOOL_TRY)
#undef TIDEPOOL_TRY
  refuse("ADIOS2 has no type {}", quoted_text(name));
}

// Between a program's order of axes and C order, either way.
inline Dims in_order(Dims axes, bool is_column_major) {
  if (is_column_major) std::ranges::reverse(axes);
  return axes;
}

inline size_t cells_in(const Dims& count) {
  return std::accumulate(count.begin(), count.end(), size_t{1}, std::multiplies<>());
}

// The place of a box in an array in C order.
struct Window {
  Dims shape;
  Dims start;

  static Window whole(const Dims& shape) { return {shape, Dims(shape.size())}; }

  // These two count cells.
  [[nodiscard]] size_t stride(size_t axis) const {
    return std::accumulate(shape.begin() + axis + 1, shape.end(), size_t{1}, std::multiplies<>());
  }
  [[nodiscard]] size_t offset() const {
    size_t cells = 0;
    for (size_t axis = 0; axis < shape.size(); ++axis) cells = cells * shape[axis] + start[axis];
    return cells;
  }

  // `what` is the selection that gave the box.
  void require_room(const Dims& count, const char* what, const std::string& variable) const {
    bool fits = count.size() == shape.size() && start.size() == shape.size();
    for (size_t axis = 0; fits && axis < shape.size(); ++axis)
      fits = start[axis] <= shape[axis] && count[axis] <= shape[axis] - start[axis];
    if (fits) return;
    refuse("variable {}: its {} of start ({}) and count ({}) does not fit in ({}), all in C order",
           quoted_text(variable), what, fmt::join(start, ", "), fmt::join(count, ", "),
           fmt::join(shape, ", "));
  }
};

inline void copy_box(const void* source, Window from, void* target, Window to, const Dims& count,
                     size_t cell_bytes) {
  const Dims first = from.start;
  for (size_t left = cells_in(count); left > 0; left -= count.back()) {
    std::memcpy(static_cast<std::byte*>(target) + to.offset() * cell_bytes,
                static_cast<const std::byte*>(source) + from.offset() * cell_bytes,
                count.back() * cell_bytes);
    for (size_t axis = count.size() - 1; axis-- > 0;) {
      ++to.start[axis];
      if (++from.start[axis] < first[axis] + count[axis]) break;
      from.start[axis] -= count[axis];
      to.start[axis] -= count[axis];
    }
  }
}

}  // namespace tp::adios
