// The arrays that the codec benchmark runs on.
#pragma once

#include <filesystem>

#include "common/codec/codec.hpp"

namespace tp::bench {

struct Field {
  std::string name;
  Dtype dtype = Dtype::kFloat32;
  Extent extent{};
  std::optional<double> fill_value;
  std::vector<std::byte> values;

  [[nodiscard]] double at(size_t cell) const;
};

// The raw arrays that `folder`/manifest.json lists, each with its name, file, shape, dtype and fill_value.
// Throws if one cannot be read.
std::vector<Field> read_fields(const std::filesystem::path& folder);

// Chunks that are hard on a codec: thin, tiny, full of fill values, or noise.
std::vector<Field> awkward_fields();

}  // namespace tp::bench
