#include "export/vtk_values.hpp"

#include <cctype>
#include <cstring>

#include "export/arrays.hpp"
#include "format/axes.hpp"

namespace tp {
namespace {

using Order = std::array<size_t, 3>;

constexpr Order kAsStored{0, 1, 2};
constexpr uint64_t kPieceBytes = uint64_t{32} << 20;  // It is held twice if it must be rearranged.

// Runs of planes, or of rows or cells if those are too large. But a piece that is to be transposed is as near
// a cube as can be, so that it takes few chunks to read and few rows to write.
Extent piece_of(const FieldSpec& field) {
  const uint64_t room = kPieceBytes / size_of(with_components(field.dtype, vtk_components(field)));
  const uint64_t growth = vtk_order(field) == kAsStored ? room : 2;
  Extent piece{1, 1, 1};
  for (Extent before{}; piece != before;) {
    before = piece;
    for (const size_t axis : {2, 1, 0}) {
      piece[axis] = std::min(field.shape[axis], piece[axis] * std::min(growth, room / cells_in(piece)));
    }
  }
  return piece;
}

// Where a cell's components go in a VTK tuple. The two of a 2D field lie in its plane.
std::vector<size_t> places_of_components(const FieldSpec& field) {
  std::vector<size_t> places;
  const Order order = vtk_order(field);
  const bool in_plane = components_of(field.dtype) == 2 && field.dimensions == 2;
  for (size_t place = 0; places.size() < components_of(field.dtype); ++place) {
    if (!in_plane || order[2 - place] != 0) places.push_back(place);
  }
  return places;
}

// From a C-order array of `extent`. It leaves a third component that the field lacks as it is.
template <size_t kBytes>
void rearrange(const FieldSpec& field, const Extent& extent, const std::byte* from, std::byte* to) {
  const auto [z, y, x] = vtk_order(field);
  const std::vector<size_t> places = places_of_components(field);
  const size_t cell = size_of(field.dtype);
  const size_t tuple = vtk_components(field) * kBytes;
  const Extent strides{extent[1] * extent[2] * cell, extent[2] * cell, cell};
  for (uint64_t k = 0; k < extent[z]; ++k) {
    for (uint64_t j = 0; j < extent[y]; ++j, to += extent[x] * tuple) {
      for (size_t component = 0; component < places.size(); ++component) {
        const std::byte* row = from + k * strides[z] + j * strides[y] + component * kBytes;
        for (uint64_t i = 0; i < extent[x]; ++i) {
          std::memcpy(to + i * tuple + places[component] * kBytes, row + i * strides[x], kBytes);
        }
      }
    }
  }
}

// `values` are those of `box`, in VTK's order.
Result<> write_rows(OutputFile& file, uint64_t offset, const FieldSpec& field, const Box& box,
                    ByteSpan values) {
  const auto [z, y, x] = vtk_order(field);
  const size_t tuple = values.size() / box.cells();
  const size_t row_bytes = box.extent[x] * tuple;
  for (uint64_t k = box.start[z]; k < box.end(z); ++k) {
    for (uint64_t j = box.start[y]; j < box.end(y); ++j, values = values.subspan(row_bytes)) {
      const uint64_t first = (k * field.shape[y] + j) * field.shape[x] + box.start[x];
      if (Result<> done = file.write_at(offset + first * tuple, values.first(row_bytes)); !done) return done;
    }
  }
  return {};
}

}  // namespace

Order vtk_order(const FieldSpec& field) {
  constexpr size_t kFree = 3;
  Order order{kFree, kFree, kFree};
  for (size_t axis = 3 - field.dimensions; axis < 3; ++axis) {
    const auto letter = static_cast<unsigned char>(axis_name(field, axis).front());
    const size_t place = std::string_view("zyx").find(static_cast<char>(std::tolower(letter)));
    if (place == std::string_view::npos || order[place] != kFree) return kAsStored;
    order[place] = axis;
  }
  size_t unused = 0;
  for (size_t& axis : order) axis = axis == kFree ? unused++ : axis;
  return order;
}

size_t vtk_components(const FieldSpec& field) {
  return components_of(field.dtype) == 2 ? 3 : components_of(field.dtype);
}

uint64_t vtk_bytes(const FieldSpec& field) {
  return cells_in(field.shape) * vtk_components(field) * size_of(scalar_of(field.dtype));
}

Result<> write_vtk_values(OutputFile& file, uint64_t offset, const Step& step, const FieldResult& field) {
  const FieldSpec& spec = step.spec(field);
  const Extent piece = piece_of(spec);
  const size_t tuple = vtk_bytes(spec) / cells_in(spec.shape);
  const bool as_stored = vtk_order(spec) == kAsStored && tuple == size_of(spec.dtype);
  const FreshBuffer stored(cells_in(piece) * size_of(spec.dtype));
  std::vector<std::byte> arranged(as_stored ? 0 : cells_in(piece) * tuple);
  const Tiles pieces(spec.shape, piece);
  for (uint64_t number = 0; number < pieces.size(); ++number) {
    const Box box = pieces.box(number);
    std::span<std::byte> values = stored.bytes.first(box.cells() * size_of(spec.dtype));
    if (Result<> done = step.read(field, box, values); !done) return done;
    if (!as_stored) {
      with_scalar(spec.dtype, [&](auto zero) {
        rearrange<sizeof zero>(spec, box.extent, values.data(), arranged.data());
      });
      values = std::span(arranged).first(box.cells() * tuple);
    }
    if (Result<> done = write_rows(file, offset, spec, box, values); !done) return done;
  }
  return {};
}

}  // namespace tp
