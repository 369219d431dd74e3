#include "common/codec/wave_shape.hpp"

namespace tp::codec {
namespace {

// A cell's neighbours in the plane before must have been coded at an earlier step, and each edge needs a
// column.
constexpr size_t kShortestFoldedRow = 4;
// On a shorter axis most cells are at an edge, and folding predicts better.
constexpr size_t kShortestWaveAxis = 6;

// What a step counts as. Moving single cells takes time, and folding loses neighbours.
constexpr size_t kCostAsGiven = 8;
constexpr size_t kCostOfMovedRows = 9;
constexpr size_t kCostOfMovedCells = 12;
constexpr size_t kCostOfFolding = 48;

}  // namespace

WaveShape::WaveShape(const Extent& given) {
  const std::array<size_t, 3> strides{given[1] * given[2], given[2], 1};
  const size_t longest = std::ranges::max_element(given) - given.begin();
  is_folded = true;
  folded_length_ = given[longest];
  planes = cells_in(given) / folded_length_;
  columns = std::max(divide_up(folded_length_, kGroupLanes), kShortestFoldedRow);
  rows = divide_up(folded_length_, columns);
  strides_ = {0, columns * strides[longest], strides[longest]};

  size_t least = groups() * group_steps() * kCostOfFolding;
  std::array<size_t, 3> axes{0, 1, 2};
  do {
    WaveShape turned = *this;
    turned.is_folded = false;
    turned.planes = given[axes[0]];
    turned.rows = given[axes[1]];
    turned.columns = given[axes[2]];
    turned.strides_ = {strides[axes[0]], strides[axes[1]], strides[axes[2]]};
    const size_t cost = turned.groups() * turned.group_steps() *
                        (turned.strides_[2] != 1 ? kCostOfMovedCells
                         : axes[0] == 0          ? kCostAsGiven
                                                 : kCostOfMovedRows);
    if (std::min(turned.rows, turned.columns) < kShortestWaveAxis || cost >= least) continue;
    least = cost;
    *this = turned;
  } while (std::ranges::next_permutation(axes).found);
}

template <class Visit>
void WaveShape::each_row(Visit visit) const {
  for (size_t z = 0; z < planes; ++z) {
    // When folded, the planes are the cells of both other axes, which may lie on either side of the long one.
    const size_t plane =
        is_folded ? z / strides_[2] * strides_[2] * folded_length_ + z % strides_[2] : z * strides_[0];
    for (size_t y = 0; y < rows; ++y) {
      visit(plane + y * strides_[1], y * pitch() + z * columns,
            is_folded ? std::min(columns, folded_length_ - y * columns) : columns);
    }
  }
}

void WaveShape::to_sheet(const uint16_t* codes, uint16_t* sheet) const {
  each_row([=, stride = strides_[2], whole = columns](size_t given, size_t at, size_t cells) {
    if (stride == 1) {
      std::copy_n(codes + given, cells, sheet + at);
    } else {
      for (size_t x = 0; x < cells; ++x) sheet[at + x] = codes[given + x * stride];
    }
    std::fill(sheet + at + cells, sheet + at + whole, codes[given + (cells - 1) * stride]);
  });
}

void WaveShape::from_sheet(const uint16_t* sheet, uint16_t* codes) const {
  each_row([=, stride = strides_[2]](size_t given, size_t at, size_t cells) {
    if (stride == 1) {
      std::copy_n(sheet + at, cells, codes + given);
    } else {
      for (size_t x = 0; x < cells; ++x) codes[given + x * stride] = sheet[at + x];
    }
  });
}

}  // namespace tp::codec
