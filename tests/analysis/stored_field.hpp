// A field encoded into a scratch store, to be analysed as a pool would.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "common/analysis/analysis.hpp"
#include "common/format/chunks.hpp"
#include "common/store/open.hpp"

namespace tp::test {

inline FieldSpec field_of(const Extent& shape, Dtype dtype = Dtype::kFloat32, uint8_t dimensions = 3) {
  return {.name = "rho", .dimensions = dimensions, .shape = shape, .dtype = dtype};
}

inline size_t index_of(const Extent& shape, const Extent& cell) {
  return (cell[0] * shape[1] + cell[1]) * shape[2] + cell[2];
}

template <class Visit>
void for_each_cell(const Box& box, const Visit& visit) {
  for (uint64_t z = box.start[0]; z < box.end(0); ++z) {
    for (uint64_t y = box.start[1]; y < box.end(1); ++y) {
      for (uint64_t x = box.start[2]; x < box.end(2); ++x) visit(Extent{z, y, x});
    }
  }
}

// Cuts random boxes at random places, so that faces do not line up. Some boxes come out empty.
inline std::vector<Box> uneven_boxes(const Extent& shape, size_t count, std::mt19937_64& random) {
  std::vector<Box> boxes{{{}, shape}};
  while (boxes.size() < count) {
    Box& lower = boxes[random() % boxes.size()];
    const size_t axis = random() % 3;
    Box upper = lower;
    lower.extent[axis] = random() % (lower.extent[axis] + 1);
    upper.start[axis] += lower.extent[axis];
    upper.extent[axis] -= lower.extent[axis];
    if (std::min(lower.cells(), upper.cells()) > 0 || random() % 8 == 0) {
      boxes.push_back(upper);
    } else {
      lower.extent[axis] += upper.extent[axis];
    }
  }
  return boxes;
}

class StoredField {
 public:
  // `values` covers the whole shape.
  StoredField(const FieldSpec& field, const std::vector<double>& values, const std::vector<Box>& boxes)
      : whole{field, {}, {"pack"}} {
    invariant(mkdtemp(folder.data()) != nullptr, "there is a scratch folder");
    store = open_store(folder).value();
    whole.field.blocks = boxes.size();
    Buffers pack;
    for (const Box& box : boxes) {
      StoredBlock block{
          .block = static_cast<uint32_t>(whole.blocks.size()), .box = box, .offset = total_size(pack)};
      for (const Chunk& chunk : chunks_of(box, field.dtype)) {
        const EncodedChunk encoded = field.dtype == Dtype::kFloat32 ? encode<float>(values, chunk.box)
                                                                    : encode<double>(values, chunk.box);
        block.chunks.push_back({static_cast<uint32_t>(encoded.bytes.size()), checksum(encoded.bytes.span())});
        whole.stats.merge(encoded.stats);
        pack.push_back(encoded.bytes);
      }
      whole.blocks.push_back(block);
    }
    invariant(store->put("pack", pack).has_value(), "the pack is stored");
  }
  StoredField(const StoredField&) = delete;
  StoredField& operator=(const StoredField&) = delete;
  ~StoredField() { std::filesystem::remove_all(folder); }

  // Deals the blocks out at random.
  [[nodiscard]] std::vector<std::string> map(size_t share_count, uint64_t seed = 0) const {
    return map(whole.field, share_count, seed);
  }
  [[nodiscard]] std::vector<std::string> map(const FieldSpec& pass, size_t share_count,
                                             uint64_t seed = 0) const {
    std::mt19937_64 random(seed);
    std::vector<AnalysisShare> shares(share_count, {pass, whole.stats, whole.keys});
    for (const StoredBlock& block : whole.blocks) shares[random() % share_count].blocks.push_back(block);
    std::vector<std::string> partials;
    partials.reserve(share_count);
    for (const AnalysisShare& share : shares)
      partials.push_back(map_share(*store, share, options).value().bytes);
    return partials;
  }

  [[nodiscard]] FieldAnalysis merge(const std::vector<std::string>& partials) const {
    AnalysisMerger merger(whole.field, whole.stats, options);
    for (const std::string& partial : partials) merger.add(partial);
    return merger.finish();
  }

  [[nodiscard]] nlohmann::json analyse(size_t share_count = 3) const {
    FieldAnalysis all;
    for (const FieldSpec& pass : passes_over(whole.field)) {
      AnalysisMerger merger(pass, whole.stats, options);
      for (const std::string& partial : map(pass, share_count)) merger.add(partial);
      all.add(merger.finish());
    }
    return nlohmann::json::parse(all.json);
  }

  std::string folder = std::filesystem::temp_directory_path() / "tidepool-analysis-XXXXXX";
  std::unique_ptr<Store> store;
  AnalysisShare whole;
  AnalysisOptions options;

 private:
  template <class T>
  EncodedChunk encode(const std::vector<double>& values, const Box& box) {
    std::vector<T> cells;
    for_each_cell(box,
                  [&](const Extent& cell) { cells.push_back(values[index_of(whole.field.shape, cell)]); });
    return encode_chunk(codec_settings(whole.field, 0), box.extent, std::as_bytes(std::span(cells)));
  }
};

constexpr double kFill = 1e20;

// Values in (0, 1) that both types hold exactly, in stretches, with a few of each kind of invalid cell.
inline std::vector<double> speckled(const Extent& shape, std::mt19937_64& random) {
  const std::array<double, 4> invalid{NAN, INFINITY, -INFINITY, kFill};
  std::vector<double> values(cells_in(shape));
  float value = 0.5;
  for (double& cell : values) {
    if (random() % 2 == 0) value = std::uniform_real_distribution<float>(0.001, 1)(random);
    cell = random() % 50 == 0 ? invalid[random() % 4] : value;
  }
  return values;
}

inline bool is_valid(double value) { return std::isfinite(value) && value != kFill; }

}  // namespace tp::test
