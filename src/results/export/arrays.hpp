// What the export formats share about arrays.
#pragma once

#include <bit>
#include <limits>

#include "common/codec/cells.hpp"
#include "common/format/missing_value.hpp"
#include "results/reader/tiles.hpp"

namespace tp {

static_assert(std::endian::native == std::endian::little, "exports declare their values little-endian");

// The values' type as NumPy and Zarr spell it, such as "<f4".
inline std::string numpy_type(Dtype dtype) {
  const size_t size = size_of(with_values(dtype, 1));
  return fmt::format("{}{}{}", size == 1 ? '|' : '<', name_of(dtype)[0], size);
}

// Adds an entry for the axis of the components, if the type has several.
template <class T>
std::vector<T> with_component_axis(Dtype dtype, std::vector<T> entries, T entry) {
  if (values_in(dtype) > 1) entries.push_back(std::move(entry));
  return entries;
}

// A complex value lacks data only if both its parts have the mark. Formats that mask each part by itself get
// NaN for those. Other fields' cells stay as they are.
inline void mask_complex_values(const FieldSpec& field, std::span<std::byte> cells) {
  if (!is_complex(field.dtype)) return;
  with_scalar(field.dtype, [&]<class T>(T /*zero*/) {
    using Parts = std::array<T, 2>;
    constexpr T kNoData = std::numeric_limits<T>::quiet_NaN();
    for (const double mark : marks_of(field)) {
      for (size_t at = 0; at < cells.size(); at += sizeof(Parts)) {
        if (codec::load<Parts>(&cells[at]) == Parts{static_cast<T>(mark), static_cast<T>(mark)})
          codec::store(&cells[at], Parts{kNoData, kNoData});
      }
    }
  });
}

// Those that remain to be masked after that.
inline std::vector<double> marks_of_numbers(const FieldSpec& field) {
  return is_complex(field.dtype) ? std::vector<double>() : marks_of(field);
}

}  // namespace tp
