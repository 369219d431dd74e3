#include "fields.hpp"

#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "common/codec/cells.hpp"

namespace tp::bench {
namespace {

constexpr double kFill = 1e20;

Field read_field(const std::filesystem::path& folder, const nlohmann::json& entry) {
  Field field{.name = entry.at("name"), .extent = entry.at("shape")};
  const std::string dtype = entry.at("dtype");
  if (dtype != "<f4" && dtype != "<f8") throw std::runtime_error(field.name + ": dtype must be <f4 or <f8");
  field.dtype = dtype == "<f4" ? Dtype::kFloat32 : Dtype::kFloat64;
  if (entry.contains("fill_value") && !entry["fill_value"].is_null()) field.fill_value = entry["fill_value"];
  const auto path = folder / entry.at("file").get<std::string>();
  field.values.resize(std::filesystem::file_size(path));
  std::ifstream file(path, std::ios::binary);
  file.read(reinterpret_cast<char*>(field.values.data()), std::ssize(field.values));
  if (!file || field.values.empty() || field.values.size() != cells_in(field.extent) * size_of(field.dtype)) {
    throw std::runtime_error(path.string() + " cannot be read as an array of its shape");
  }
  return field;
}

// Waves with a little noise, passed through `alter(value, uniform)`.
template <class T, class Alter>
Field waves(const std::string& name, const Extent& extent, Alter alter) {
  Field field{.name = name, .dtype = sizeof(T) == 4 ? Dtype::kFloat32 : Dtype::kFloat64, .extent = extent};
  field.values.resize(cells_in(extent) * sizeof(T));
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> uniform;
  const auto wave = [](size_t at, double rate) { return std::cos(static_cast<double>(at) * rate); };
  for (size_t i = 0; i < cells_in(extent); ++i) {
    const size_t row = i / extent[2];
    const double smooth =
        wave(i % extent[2], 0.11) * wave(row % extent[1], 0.07) * wave(row / extent[1], 0.05);
    const double noisy = smooth + 0.02 * uniform(random);
    const double value = alter(noisy, uniform(random));
    if (value == kFill) field.fill_value = kFill;
    codec::store(&field.values[i * sizeof(T)], static_cast<T>(value));
  }
  return field;
}

}  // namespace

double Field::at(size_t cell) const {
  const std::byte* bytes = &values[cell * size_of(dtype)];
  return dtype == Dtype::kFloat32 ? codec::load<float>(bytes) : codec::load<double>(bytes);
}

std::vector<Field> read_fields(const std::filesystem::path& folder) {
  std::ifstream manifest(folder / "manifest.json");
  if (!manifest) throw std::runtime_error("cannot read " + (folder / "manifest.json").string());
  std::vector<Field> fields;
  for (const auto& entry : nlohmann::json::parse(manifest)) fields.push_back(read_field(folder, entry));
  return fields;
}

std::vector<Field> awkward_fields() {
  const auto same = [](double value, double /*uniform*/) { return value; };
  const Extent chunk{16, 128, 128};
  return {
      waves<float>("16x128x128", chunk, same),
      waves<double>("float64", {8, 128, 128}, same),
      waves<float>("Nx1x1", {cells_in(chunk), 1, 1}, same),
      waves<float>("rows of 3", {256, 341, 3}, same),
      waves<float>("4 KB", {4, 16, 16}, same),
      waves<float>("70% land", chunk, [](double value, double) { return value < 0.2 ? kFill : value; }),
      waves<float>("all land", chunk, [](double, double) { return kFill; }),
      waves<float>("scattered NaN", chunk,
                   [](double value, double draw) { return draw < 0.1 ? NAN : value; }),
      waves<float>("noise", chunk, [](double, double draw) { return draw; }),
  };
}

}  // namespace tp::bench
