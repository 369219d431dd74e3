#include "analysis/pictures/mean_grid.hpp"

#include <cmath>

#include "analysis/kernels.hpp"
#include "analysis/packed.hpp"

namespace tp::analysis {

Extent GridShape::bins() const {
  Extent bins{};
  for (size_t axis = 0; axis < 3; ++axis) bins[axis] = (window.extent[axis] - 1) / bin_size[axis] + 1;
  return bins;
}

MeanGrid::MeanGrid(const FieldSpec& field, const Stats& stats, const GridShape& shape)
    : field_(field), shape_(shape), bins_(shape.bins()), position_(cells_in(bins_) / kTileBins + 1) {
  // The statistics are of raw values, and a decoded value may be larger by its error.
  const double largest = std::max(std::abs(stats.min), std::abs(stats.max));
  const double error = field.bound == BoundKind::kAbsolute ? field.error : 2 * field.error * largest;
  if (largest + error > 0x1p960) scale_ = 0x1p-64;
}

uint64_t MeanGrid::bin_of(size_t axis, uint64_t cell) const {
  return (cell - shape_.window.start[axis]) / shape_.bin_size[axis];
}

uint64_t MeanGrid::next_bin_start(size_t axis, uint64_t cell) const {
  return shape_.window.start[axis] + (bin_of(axis, cell) + 1) * shape_.bin_size[axis];
}

void MeanGrid::add(const Cells& cells) {
  if (field_.dtype == Dtype::kFloat32) {
    add_values(cells.box, cells.values<float>());
  } else {
    add_values(cells.box, cells.values<double>());
  }
}

// The rows that fall into one row of bins are first summed column by column, which vectorises.
template <class T>
void MeanGrid::add_values(const Box& box, const T* values) {
  const Box seen = intersect(box, shape_.window);
  if (seen.cells() == 0) return;
  const T fill = fill_of<T>(field_);
  const auto add_rows = [&](const Box& rows) {
    column_sums_.assign(rows.extent[2], 0);
    column_counts_.assign(rows.extent[2], 0);
    for (uint64_t z = rows.start[0]; z < rows.end(0); ++z) {
      for (uint64_t y = rows.start[1]; y < rows.end(1); ++y) {
        const uint64_t row = (z - box.start[0]) * box.extent[1] + (y - box.start[1]);
        const T* first = values + row * box.extent[2] + (rows.start[2] - box.start[2]);
        add_valid({first, rows.extent[2]}, fill, scale_, column_sums_.data(), column_counts_.data());
      }
    }
    add_columns(rows);
  };
  for (uint64_t z = seen.start[0]; z < seen.end(0); z = next_bin_start(0, z)) {
    for (uint64_t y = seen.start[1]; y < seen.end(1); y = next_bin_start(1, y)) {
      const Extent rest{next_bin_start(0, z) - z, next_bin_start(1, y) - y, seen.extent[2]};
      add_rows(intersect(seen, {{z, y, seen.start[2]}, rest}));
    }
  }
}

void MeanGrid::add_columns(const Box& rows) {
  uint64_t bin =
      (bin_of(0, rows.start[0]) * bins_[1] + bin_of(1, rows.start[1])) * bins_[2] + bin_of(2, rows.start[2]);
  uint64_t end = next_bin_start(2, rows.start[2]) - rows.start[2];
  for (uint64_t begin = 0; begin < rows.extent[2]; begin = end, end += shape_.bin_size[2], ++bin) {
    const size_t size = std::min(end, rows.extent[2]) - begin;
    const double count = sum_of(&column_counts_[begin], size);
    Tile& target = tile(bin / kTileBins);
    target.counts[bin % kTileBins] += static_cast<int64_t>(count);
    target.sums[bin % kTileBins].merge(BinnedSum(sum_of(&column_sums_[begin], size)));
  }
}

MeanGrid::Tile& MeanGrid::tile(uint64_t index) {
  if (position_[index] == 0) {
    tiles_.push_back({index});
    position_[index] = tiles_.size();
  }
  return tiles_[position_[index] - 1];
}

std::string MeanGrid::pack() const { return pack_array(tiles_); }

Result<> MeanGrid::merge(std::string_view packed) {
  const auto tiles = unpack_array<Tile>(packed, position_.size() * sizeof(Tile));
  if (!tiles) return fail(tiles.error());
  for (const Tile& source : *tiles) {
    if (source.index >= position_.size()) return fail(Code::kCorrupt, "malformed data: a tile lies outside");
    Tile& target = tile(source.index);
    for (size_t bin = 0; bin < kTileBins; ++bin) {
      target.counts[bin] += source.counts[bin];
      target.sums[bin].merge(source.sums[bin]);
    }
  }
  return {};
}

std::vector<double> MeanGrid::means() const {
  std::vector<double> means(position_.size() * kTileBins, std::numeric_limits<double>::quiet_NaN());
  for (const Tile& source : tiles_) {
    for (size_t bin = 0; bin < kTileBins; ++bin) {
      if (source.counts[bin] == 0) continue;
      const double sum = source.sums[bin].value();
      means[source.index * kTileBins + bin] = sum / static_cast<double>(source.counts[bin]) / scale_;
    }
  }
  means.resize(cells_in(bins_));
  return means;
}

}  // namespace tp::analysis
