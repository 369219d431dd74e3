#include "common/analysis/features/labeller.hpp"

#include <bit>

namespace tp::analysis {

const Patch& Labeller::label(const Cells& cells) {
  box_ = cells.box;
  rows_ = box_.extent[0] * box_.extent[1];
  patch_.regions.clear();
  patch_.faces.clear();
  patch_.runs.clear();
  if (field_.dtype == Dtype::kFloat32) {
    find_regions(cells.values<float>());
  } else {
    find_regions(cells.values<double>());
  }
  for (size_t axis = 0; axis < 3; ++axis) {
    if (box_.start[axis] > 0 || field_.periodic[axis]) add_face(axis, false);
    if (box_.end(axis) < field_.shape[axis] || field_.periodic[axis]) add_face(axis, true);
  }
  return patch_;
}

template <class T>
void Labeller::find_regions(const T* values) {
  // NumPy too rounds a Python float to the array's type before it compares.
  const auto threshold = static_cast<T>(field_.features_above.value_or(0));
  bits_.marks.resize(box_.cells() / 64 + 1);
  mark_above({values, box_.cells()}, threshold, fill_of<T>(field_), bits_.marks.data());
  find_runs();
  join_runs();
  measure(values);
}

// Marks ignore the ends of rows, so a stretch of them is cut there.
void Labeller::find_runs() {
  const uint32_t columns = box_.extent[2];
  runs_.clear();
  bits_.starts.assign(bits_.marks.size(), 0);
  bits_.runs_before.assign(bits_.marks.size(), 0);
  row_starts_.assign(1, 0);
  uint32_t row_begin = 0;
  const auto add_stretch = [&](uint32_t begin, uint32_t end) {
    while (begin < end) {
      for (; begin >= row_begin + columns; row_begin += columns) row_starts_.push_back(runs_.size());
      const uint32_t stop = std::min(end, row_begin + columns);
      runs_.push_back({begin - row_begin, stop - row_begin});
      bits_.starts[begin / 64] |= uint64_t{1} << begin % 64;
      ++bits_.runs_before[begin / 64];
      begin = stop;
    }
  };
  uint64_t inside = 0;
  uint32_t begin = 0;
  for (uint32_t word = 0; word < bits_.marks.size(); ++word) {
    for (uint64_t edges = bits_.marks[word] ^ (bits_.marks[word] << 1 | inside); edges != 0;
         edges &= edges - 1) {
      const uint32_t cell = word * 64 + std::countr_zero(edges);
      if (inside != 0) add_stretch(begin, cell);
      begin = cell;
      inside ^= 1;
    }
  }
  row_starts_.resize(rows_ + 1, runs_.size());
  std::vector<uint32_t>& counts = bits_.runs_before;
  std::exclusive_scan(counts.begin(), counts.end(), counts.begin(), 0U);
}

void Labeller::join_runs() {
  const uint32_t row = box_.extent[2];
  const uint32_t plane = box_.extent[1] * row;
  sets_.reset(runs_.size());
  for (uint32_t begin = 0; begin < box_.cells(); begin += plane) {
    contacts_.clear();
    if (begin > 0) find_contacts(bits_, begin, begin + plane, plane, contacts_);
    find_contacts(bits_, begin + row, begin + plane, row, contacts_);
    for (const auto [later, earlier] : contacts_) sets_.join(later, earlier);
  }
}

// Sums within a chunk are plain doubles: their order is fixed, since a chunk is never split between shares.
template <class T>
void Labeller::measure(const T* values) {
  value_sums_.clear();
  for (uint32_t row = 0; row < rows_; ++row, values += box_.extent[2]) {
    const uint32_t z = box_.start[0] + row / static_cast<uint32_t>(box_.extent[1]);
    const uint32_t y = box_.start[1] + row % static_cast<uint32_t>(box_.extent[1]);
    for (uint32_t index = row_starts_[row]; index < row_starts_[row + 1]; ++index) {
      Run& run = runs_[index];
      const uint32_t root = sets_.find(index);
      run.region = root == index ? patch_.regions.size() : runs_[root].region;
      if (root == index) {
        patch_.regions.emplace_back();
        value_sums_.push_back(0);
      }
      const uint64_t size = run.end - run.begin;
      const uint32_t x = box_.start[2] + run.begin;
      Region& region = patch_.regions[run.region];
      region.cells += size;
      region.first = {std::min(region.first[0], z), std::min(region.first[1], y),
                      std::min(region.first[2], x)};
      region.last = {z, std::max(region.last[1], y), std::max<uint32_t>(region.last[2], x + size - 1)};
      region.index_sums[0] += size * z;
      region.index_sums[1] += size * y;
      region.index_sums[2] += size * x + size * (size - 1) / 2;
      value_sums_[run.region] += sum_of(values + run.begin, size);
    }
  }
  for (size_t i = 0; i < value_sums_.size(); ++i) patch_.regions[i].value_sum = BinnedSum(value_sums_[i]);
}

void Labeller::add_face(size_t axis, bool upper) {
  const size_t row_axis = axis == 0 ? 1 : 0;
  const size_t column_axis = axis == 2 ? 1 : 2;
  FaceShape face;
  face.axis = axis;
  face.plane = upper ? box_.end(axis) : box_.start[axis];
  face.upper = upper ? 1 : 0;
  face.row = box_.start[row_axis];
  face.column = box_.start[column_axis];
  face.rows = box_.extent[row_axis];
  face.columns = box_.extent[column_axis];
  face.unmet_cells = face.rows * face.columns;

  const size_t runs_before = patch_.runs.size();
  const uint32_t plane_rows = box_.extent[1];
  const uint32_t layer = upper ? box_.extent[axis] - 1 : 0;
  for (uint32_t row = 0; row < face.rows; ++row) {
    if (axis == 0) add_row_to_face(layer * plane_rows + row, row * face.columns);
    if (axis == 1) add_row_to_face(row * plane_rows + layer, row * face.columns);
    for (uint32_t column = 0; axis == 2 && column < face.columns; ++column) {
      add_row_end_to_face(row * plane_rows + column, upper, column > 0 && patch_.runs.size() > runs_before);
    }
  }
  face.run_count = patch_.runs.size() - runs_before;
  patch_.faces.push_back(face);
}

void Labeller::add_row_to_face(uint32_t row, uint32_t offset) {
  for (uint32_t index = row_starts_[row]; index < row_starts_[row + 1]; ++index) {
    const Run& run = runs_[index];
    patch_.runs.push_back({offset + run.begin, offset + run.end - 1, run.region});
  }
}

// A face across the last axis has one cell from each row of the chunk.
void Labeller::add_row_end_to_face(uint32_t row, bool upper, bool continues_face_row) {
  if (row_starts_[row] == row_starts_[row + 1]) return;
  const Run& run = runs_[upper ? row_starts_[row + 1] - 1 : row_starts_[row]];
  if (upper ? run.end != box_.extent[2] : run.begin != 0) return;
  if (continues_face_row && patch_.runs.back().last + 1U == row) {
    patch_.runs.back().last = row;
  } else {
    patch_.runs.push_back({row, row, run.region});
  }
}

}  // namespace tp::analysis
