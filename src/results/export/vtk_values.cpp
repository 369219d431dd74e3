#include "results/export/vtk_values.hpp"

#include <fmt/format.h>

#include <limits>

#include "common/codec/cells.hpp"
#include "common/format/missing_value.hpp"
#include "results/export/arrays.hpp"

namespace tp {
namespace {

constexpr uint64_t kPieceBytes = uint64_t{32} << 20;  // It is held twice if it must be rearranged.

template <class T>
using Masked = std::conditional_t<sizeof(T) <= 2 || std::is_same_v<T, float>, float, double>;

bool is_transposed(const VtkGrid& grid) { return grid[0].stored != 0 || grid[1].stored != 1; }

// Runs of planes, or of rows or cells if those are too large. But a piece that is to be transposed is as near
// a cube as can be, so that it takes few chunks to read and few rows to write.
Extent piece_of(const Extent& shape, size_t tuple_bytes, bool transposed) {
  const uint64_t room = kPieceBytes / tuple_bytes;
  const uint64_t growth = transposed ? 2 : room;
  Extent piece{1, 1, 1};
  for (Extent before{}; piece != before;) {
    before = piece;
    for (const size_t axis : {2, 1, 0}) {
      piece[axis] = std::min(shape[axis], piece[axis] * std::min(growth, room / cells_in(piece)));
    }
  }
  return piece;
}

bool is_plane_vector(Dtype dtype) { return components_of(dtype) == 2 && !is_complex(dtype); }

// Where a cell's components go in a VTK tuple. The two of a 2D field lie in its plane.
std::vector<size_t> places_of_components(const FieldSpec& field, const VtkGrid& grid) {
  std::vector<size_t> places;
  const bool in_plane = is_plane_vector(field.dtype) && field.dimensions == 2;
  for (size_t place = 0; places.size() < components_of(field.dtype); ++place) {
    if (!in_plane || grid[2 - place].stored != 0) places.push_back(place);
  }
  return places;
}

// Turns cells that lie along VTK's x into its tuples.
class RowMaker {
 public:
  RowMaker(const FieldSpec& field, const VtkGrid& grid, Dtype written, std::span<const double> marks)
      : stored_(field.dtype), written_(written), places_(places_of_components(field, grid)), marks_(marks) {}

  // Of the cells `along` a row, whose neighbours are `stride` bytes apart. Valid until the next call.
  ByteSpan tuples(const std::byte* row, size_t stride, const Stretch& along) {
    const size_t size = along.size * size_of(written_);
    if (marks_.empty() && !along.reversed && stored_ == written_ && stride == size_of(stored_))
      return {row + along.first * stride, size};
    if (tuples_.size() < size) tuples_.resize(size);  // A component that the field lacks stays zero.
    with_scalar(stored_, [&]<class T>(T /*zero*/) {
      if (marks_.empty()) return convert<T>(row, stride, along, [](T value) { return value; });
      convert<T>(row, stride, along, [one = marks_.front(), other = marks_.back()](T value) {
        const auto wide = static_cast<double>(value);
        return wide == one || wide == other ? std::numeric_limits<Masked<T>>::quiet_NaN()
                                            : static_cast<Masked<T>>(value);
      });
    });
    return std::span(tuples_).first(size);
  }

 private:
  template <class T, class Written>
  void convert(const std::byte* row, size_t stride, const Stretch along, Written written) {
    const size_t tuple = size_of(written_);
    for (size_t component = 0; component < places_.size(); ++component) {
      const std::byte* from = row + component * sizeof(T);
      std::byte* to = tuples_.data() + places_[component] * sizeof written(T());
      for (uint64_t i = 0; i < along.size; ++i)
        codec::store(to + i * tuple, written(codec::load<T>(from + along.cell_at(i) * stride)));
    }
  }

  Dtype stored_;
  Dtype written_;
  std::vector<size_t> places_;
  std::span<const double> marks_;
  std::vector<std::byte> tuples_;
};

// Calls `visit(index in the box, position in VTK)` for the cells of `stretches`, until it fails.
template <class Visit>
Result<> for_each_cell(const std::vector<Stretch>& stretches, Visit visit) {
  for (const Stretch& stretch : stretches) {
    for (uint64_t i = 0; i < stretch.size; ++i) {
      if (Result<> done = visit(stretch.cell_at(i), stretch.place + i); !done) return done;
    }
  }
  return {};
}

// `values` is a C-order array of `box`. Calls `write(position of the first tuple in VTK, tuples)`.
template <class Write>
Result<> write_rows(const VtkGrid& grid, const Box& box, ByteSpan values, RowMaker& maker, Write write) {
  const size_t cell = values.size() / box.cells();
  const Extent strides{box.extent[1] * box.extent[2] * cell, box.extent[2] * cell, cell};
  const std::vector<Stretch> along_y = grid[1].stretches_in(box);
  const std::vector<Stretch> along_x = grid[2].stretches_in(box);
  return for_each_cell(grid[0].stretches_in(box), [&](uint64_t k, uint64_t z) {
    return for_each_cell(along_y, [&](uint64_t j, uint64_t y) -> Result<> {
      const std::byte* row = values.data() + k * strides[grid[0].stored] + j * strides[grid[1].stored];
      for (const Stretch& along : along_x) {
        const uint64_t first = (z * grid[1].size + y) * grid[2].size + along.place;
        if (Result<> done = write(first, maker.tuples(row, strides[grid[2].stored], along)); !done)
          return done;
      }
      return {};
    });
  });
}

}  // namespace

VtkArray::VtkArray(const Step& step, const FieldResult& result, bool may_mask)
    : step_(&step), result_(&result), may_mask_(may_mask) {}

Dtype VtkArray::dtype() const {
  const Dtype stored = field().dtype;
  const Dtype masked = with_scalar(stored, []<class T>(T /*zero*/) {
    return std::is_same_v<Masked<T>, float> ? Dtype::kFloat32 : Dtype::kFloat64;
  });
  const size_t components = components_of(stored);
  return with_components(is_masked() ? masked : scalar_of(stored), is_plane_vector(stored) ? 3 : components);
}

void VtkArray::add_to(VtkFile& file, pugi::xml_node parent, const VtkGrid& grid, Box box) const {
  const FieldSpec& spec = field();
  const size_t components = components_of(dtype());
  const char* role = components == 1 ? "Scalars" : "Vectors";
  for_each_row({.extent = {1, 1, 1}, .stack = spec.domain().stack}, [&](const Point& at) {
    box.stack = Box::of(at, kOnes).stack;
    const auto indexes = std::span(box.stack.start).last(spec.outer.size());
    const std::string name =
        indexes.empty() ? spec.name : fmt::format("{}[{}]", spec.name, fmt::join(indexes, ","));
    if ((components == 1 || components == 3) && parent.attribute(role).empty())
      parent.append_attribute(role) = xml_name(name).c_str();
    file.add_large(parent, name, dtype(), box.cells(),
                   std::bind_front(&VtkArray::write, this, std::cref(grid), box));
  });
}

Result<> VtkArray::write(const VtkGrid& grid, const Box& window, OutputFile& file, uint64_t offset) const {
  const FieldSpec& spec = field();
  const size_t tuple = size_of(dtype());
  if (window.cells() == 0) return {};
  const Extent piece = piece_of(window.extent, tuple, is_transposed(grid));
  const FreshBuffer stored(cells_in(piece) * size_of(spec.dtype));
  const std::vector<double> marks = may_mask_ ? marks_of_numbers(spec) : std::vector<double>();
  RowMaker maker(spec, grid, dtype(), marks);
  const auto write_tuples = [&](uint64_t first, ByteSpan tuples) {
    return file.write_at(offset + first * tuple, tuples);
  };
  const Tiles pieces(window, Box{.extent = piece}.lengths());
  for (uint64_t number = 0; number < pieces.size(); ++number) {
    const Box box = pieces.box(number);
    const std::span<std::byte> values = stored.bytes.first(box.cells() * size_of(spec.dtype));
    const Result<> done = step_->read(*result_, box, values).and_then([&] {
      mask_complex_values(spec, values);
      Box within = box;
      std::ranges::transform(box.start, window.start, within.start.begin(), std::minus());
      return write_rows(grid, within, values, maker, write_tuples);
    });
    if (!done) return done;
  }
  return {};
}

}  // namespace tp
