// Maps and merges a step of 2,028 blocks of 128^3 cells on one core, one analysis at a time.
// Every block is the same: a 64^3 corner of a real field, mirrored along each axis so that blocks join up.
#include <sys/resource.h>

#include <fstream>

#include "analysis/stored_field.hpp"

namespace tp::test {
namespace {

constexpr uint64_t kSide = 128;
constexpr Box kBlock{{}, {kSide, kSide, kSide}};
constexpr Box kGrid{{}, {12, 13, 13}};

// With the plug-in hosts'.
double cpu_seconds() {
  double seconds = 0;
  for (const auto who : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage usage{};
    getrusage(who, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) seconds += time.tv_sec + time.tv_usec / 1e6;
  }
  return seconds;
}

std::vector<double> mirrored_block(const char* file, uint64_t side) {
  std::vector<float> cube(side * side * side);
  std::ifstream input(file, std::ios::binary);
  input.read(reinterpret_cast<char*>(cube.data()), static_cast<std::streamsize>(cube.size() * sizeof(float)));
  if (!input || side < kSide / 2) throw std::runtime_error("the file is not a cube of that side, 64 or more");
  std::vector<double> values;
  for_each_cell(kBlock, [&](Extent cell) {
    for (uint64_t& index : cell) index = std::min(index, kSide - 1 - index);
    values.push_back(cube[index_of({side, side, side}, cell)]);
  });
  return values;
}

void repeat_over_grid(AnalysisShare& step) {
  const AnalysisShare one = step;
  step.blocks.clear();
  step.stats = {};
  for_each_cell(kGrid, [&](const Extent& place) {
    step.blocks.push_back(one.blocks[0]);
    step.blocks.back().box.start = {place[0] * kSide, place[1] * kSide, place[2] * kSide};
    step.stats.merge(one.stats);
  });
  step.field.blocks = step.blocks.size();
  for (size_t axis = 0; axis < 3; ++axis) step.field.shape[axis] = kGrid.extent[axis] * kSide;
}

// The merger gets the partial results in random order, which is the worst for its memory.
void measure(const std::string& label, const StoredField& stored, size_t share_size) {
  const AnalysisShare& step = stored.whole;
  std::vector<std::string> partials;
  size_t partial_bytes = 0;
  const double start = cpu_seconds();
  for (size_t first = 0; first < step.blocks.size(); first += share_size) {
    const auto blocks =
        std::span(step.blocks).subspan(first, std::min(share_size, step.blocks.size() - first));
    const AnalysisShare share{step.field, step.stats, step.keys, {blocks.begin(), blocks.end()}};
    partials.push_back(map_share(*stored.store, share, stored.options).value().bytes);
    partial_bytes += partials.back().size();
  }
  std::ranges::shuffle(partials, std::mt19937_64(1));
  const double mapped = cpu_seconds();
  const std::string json = stored.merge(partials).json;
  const double merged = cpu_seconds();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{:14} map {:5.2f} GB/s  partials {:5.1f} MB  merge {:.3f} s  peak so far {} MB  {:.90}\n",
             label, cells_in(step.field.shape) * 4 / (mapped - start) / 1e9, partial_bytes / 1e6,
             merged - mapped, usage.ru_maxrss / 1000, json);
}

void run(std::vector<double> values, size_t share_size) {
  FieldSpec field = field_of(kBlock.extent);
  field.bound = BoundKind::kAbsolute;
  field.error = 1e-3 * (std::ranges::max(values) - std::ranges::min(values));
  StoredField stored(field, values, {kBlock});
  repeat_over_grid(stored.whole);
  stored.options.plugin_dir = EXAMPLE_DIR;
  FieldSpec& wanted = stored.whole.field;

  measure("decoding alone", stored, share_size);
  std::ranges::sort(values);
  for (const size_t percentile : {99, 90, 50}) {
    wanted.features_above = values[values.size() * percentile / 100];
    measure(fmt::format("features, p{}", percentile), stored, share_size);
  }
  wanted.features_above.reset();
  wanted.pictures = true;
  measure("pictures", stored, share_size);
  wanted.pictures = false;
  wanted.plugins = {"profile"};
  measure("plug-in", stored, share_size);
}

}  // namespace
}  // namespace tp::test

int main(int argc, char** argv) try {
  if (argc != 4) throw std::runtime_error("usage: analysis_bench FLOAT32_CUBE_FILE SIDE BLOCKS_PER_SHARE");
  tp::test::run(tp::test::mirrored_block(argv[1], std::stoul(argv[2])), std::max(std::stoul(argv[3]), 1UL));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
