#include "operator/load/field/field.hpp"
#include "operator/load/field/tile.hpp"

namespace tp::load {
namespace {

// The periods are prime, so the sum of the tiles repeats only after 152,000 cells along an axis.
constexpr size_t kTiles = 3;
const std::array<Tile, kTiles>& tiles() {
  static const std::array<Tile, kTiles> all{Tile(61, 1), Tile(53, 2), Tile(47, 3)};
  return all;
}

constexpr double kTypicalWeight = 0.0635;  // Makes the range of 128^3 cells about 1.
constexpr float kFillBelow = 0.52F;        // 70% of a standard normal distribution.

uint64_t seed_of(uint64_t seed, const FieldKey& key) {
  return random_at(random_at(random_at(scramble(seed), key.simulation), key.step), key.variant);
}

// Walks one shifted and weighted tile over a box, with no division on the way.
class Layer {
 public:
  Layer(const Tile& tile, uint64_t seed, const Box& box) : tile_(&tile) {
    for (size_t axis = 0; axis < 3; ++axis) {
      first_[axis] = (random_at(seed, axis) % tile.period() + box.start[axis]) % tile.period();
    }
    at_ = first_;
    const double size = kTypicalWeight * (0.9 + 0.2 * unit_interval(random_at(seed, 3)));
    weight_ = random_at(seed, 4) % 2 == 0 ? size : -size;
  }

  [[nodiscard]] double weight() const { return weight_; }
  [[nodiscard]] const float* run() const { return tile_->at(at_[0], at_[1], at_[2]); }
  void advance(size_t axis, size_t cells) {
    at_[axis] += cells;
    while (at_[axis] >= tile_->period()) at_[axis] -= tile_->period();
    if (axis < 2) at_[axis + 1] = first_[axis + 1];
  }

 private:
  const Tile* tile_;
  Extent first_{};
  Extent at_{};
  double weight_ = 0;
};

template <class T>
class Turbulence final : public FieldSource {
 public:
  Turbulence(uint64_t seed, bool masked) : seed_(seed), masked_(masked) { tiles(); }

  void fill(const FieldKey& key, const Box& box, std::span<std::byte> values) const override {
    const uint64_t seed = seed_of(seed_, key);
    const auto layer = [&](size_t i) { return Layer(tiles()[i], random_at(seed, i), box); };
    Layers layers{layer(0), layer(1), layer(2)};
    T* next = reinterpret_cast<T*>(values.data());
    for (uint64_t z = 0; z < box.extent[0]; ++z, advance(layers, 0, 1)) {
      for (uint64_t y = 0; y < box.extent[1]; ++y, advance(layers, 1, 1)) {
        for (uint64_t x = 0; x < box.extent[2]; x += Tile::kRun, advance(layers, 2, Tile::kRun)) {
          const size_t cells = std::min<uint64_t>(Tile::kRun, box.extent[2] - x);
          fill_run(layers, next, cells);
          next += cells;
        }
      }
    }
  }

 private:
  using Layers = std::array<Layer, kTiles>;

  static void advance(Layers& layers, size_t axis, size_t cells) {
    for (Layer& layer : layers) layer.advance(axis, cells);
  }

  void fill_run(const Layers& layers, T* __restrict values, size_t cells) const {
    const std::array runs{layers[0].run(), layers[1].run(), layers[2].run()};
    const std::array weights{T(layers[0].weight()), T(layers[1].weight()), T(layers[2].weight())};
    for (size_t i = 0; i < cells; ++i) {
      values[i] = weights[0] * runs[0][i] + weights[1] * runs[1][i] + weights[2] * runs[2][i];
    }
    if (!masked_) return;
    for (size_t i = 0; i < cells; ++i) values[i] = runs[0][i] < kFillBelow ? T(kSyntheticFill) : values[i];
  }

  uint64_t seed_;
  bool masked_;
};

template <class T>
class Noise final : public FieldSource {
 public:
  explicit Noise(uint64_t seed) : seed_(seed) {}

  void fill(const FieldKey& key, const Box& box, std::span<std::byte> values) const override {
    using Integer = std::conditional_t<sizeof(T) == 4, int32_t, int64_t>;
    const uint64_t seed = seed_of(seed_, key);
    T* next = reinterpret_cast<T*>(values.data());
    for (uint64_t z = box.start[0]; z < box.end(0); ++z) {
      for (uint64_t y = box.start[1]; y < box.end(1); ++y) {
        const uint64_t row = random_at(random_at(seed, z), y);
        for (uint64_t x = box.start[2]; x < box.end(2); ++x) *next++ = T(Integer(random_at(row, x)));
      }
    }
  }

 private:
  uint64_t seed_;
};

template <class T>
std::unique_ptr<FieldSource> make(FieldKind kind, uint64_t seed) {
  if (kind == FieldKind::kNoise) return std::make_unique<Noise<T>>(seed);
  return std::make_unique<Turbulence<T>>(seed, kind == FieldKind::kFill);
}

}  // namespace

std::unique_ptr<FieldSource> synthetic_field(FieldKind kind, Dtype dtype, uint64_t seed) {
  return dtype == Dtype::kFloat32 ? make<float>(kind, seed) : make<double>(kind, seed);
}

}  // namespace tp::load
