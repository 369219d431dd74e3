#include "results/reader/figures.hpp"

#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>

namespace tp {

uint64_t raw_bytes(const FieldResult& field, Dtype dtype) {
  uint64_t cells = 0;
  for (const StoredBlock& block : field.blocks) cells += block.box.cells();
  return cells * size_of(dtype);
}

uint64_t stored_bytes(const FieldResult& field) {
  uint64_t bytes = 0;
  for (const StoredBlock& block : field.blocks) {
    for (const StoredChunk& chunk : block.chunks) bytes += chunk.size;
  }
  return bytes;
}

Stats statistics_of(const FieldResult& field) {
  Stats shown = field.recount.value_or(field.stats);
  if (!field.recount || field.error == 0) return shown;
  const auto take_extremes = [](Stats& stats, const Stats& raw) {
    stats.min = raw.min;
    stats.max = raw.max;
  };
  take_extremes(shown, field.stats);
  for (size_t part = 0; part < shown.parts.size(); ++part)
    take_extremes(shown.parts[part], field.stats.parts[part]);
  return shown;
}

std::optional<uint64_t> count_of_features(const FieldResult& field) {
  const nlohmann::json analyses = nlohmann::json::parse(field.analysis_json, nullptr, false);
  const nlohmann::json::json_pointer count("/features/count");
  if (!analyses.contains(count) || !analyses[count].is_number_unsigned()) return std::nullopt;
  return analyses[count].get<uint64_t>();
}

double variance(const Stats& stats) {
  if (stats.count == 0) return std::numeric_limits<double>::quiet_NaN();
  return stats.squared_deviations / static_cast<double>(stats.count);
}

double bin_edge(const Histogram& histogram, size_t bin) {
  return std::ldexp(static_cast<double>(histogram.first_bin + static_cast<int64_t>(bin)), histogram.exponent);
}

}  // namespace tp
