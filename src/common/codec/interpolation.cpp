#include "common/codec/interpolation.hpp"

#include "common/base/digest.hpp"

namespace tp::codec {
namespace {

// About the bits that a cell would cost if the last pass's even cells were interpolated along each axis.
std::array<float, 3> roughness_of(const Pyramid& pyramid) {
  const Pass& pass = pyramid.passes.back();
  const Extent& extent = pass.grid.extent;
  const size_t samples = std::min<size_t>(256, cells_in(extent) / 8);
  std::array<int64_t, 3> logarithms{};
  size_t taken = 1;
  for (size_t sample = 0; sample < samples; ++sample) {
    const uint64_t random = mix(sample, 0);
    Extent cell;
    for (size_t axis = 0; axis < 3; ++axis) {
      const size_t reach = extent[axis] > 6 ? 3 : extent[axis] > 2 ? 1 : 0;
      cell[axis] = reach + ((random >> 20 * axis & 0xFFFFF) * (extent[axis] - 2 * reach) >> 20);
    }
    if (pyramid.is_masked(cell)) continue;
    ++taken;
    const float* at = pass.evens + pass.grid.at(cell[0], cell[1], cell[2]);
    for (size_t axis = 0; axis < 3; ++axis) {
      const ptrdiff_t stride = pass.grid.strides[axis];
      const auto pair = [&](int away) { return at[away * stride] + at[-away * stride]; };
      if (extent[axis] == 1) continue;
      const float miss = *at - (extent[axis] > 6   ? (9 * pair(1) - pair(3)) / 16
                                : extent[axis] > 2 ? pair(1) / 2
                                                   : at[cell[axis] == 0 ? stride : -stride]);
      logarithms[axis] += std::bit_cast<int32_t>(1 + 4 * miss * miss) - std::bit_cast<int32_t>(1.0F);
    }
  }
  std::array<float, 3> bits{};
  for (size_t axis = 0; axis < 3; ++axis)
    bits[axis] = extent[axis] == 1
                     ? INFINITY
                     : static_cast<float>(logarithms[axis]) / static_cast<float>(taken) * 0x1p-24F;
  return bits;
}

// The smoothest, but taking turns is worth a little.
size_t choose_axis(const Pyramid& pyramid, Channel channel) {
  constexpr size_t kLeastChoosingCells = 512;
  const Extent& extent = pyramid.passes.back().grid.extent;
  const size_t longest = std::ranges::max_element(extent) - extent.begin();
  if (cells_in(extent) < kLeastChoosingCells || cells_in(extent) == extent[longest]) return longest;
  if (channel.reader != nullptr) {
    const size_t axis = channel.reader->bits().get(2);
    return axis < 3 && extent[axis] > 1 ? axis : longest;
  }
  std::array<float, 3> bits = roughness_of(pyramid);
  size_t next = (pyramid.passes.back().axis + 2) % 3;
  while (extent[next] == 1) next = (next + 2) % 3;
  bits[next] *= 0.8F;
  const size_t axis = std::ranges::min_element(bits) - bits.begin();
  channel.writer->bits().put(axis, 2);
  return axis;
}

// Fits how the cells at the two ends of an axis continue those inside them.
std::vector<int32_t> fit_ends(const Pass& pass, size_t axis, int fraction_bits) {
  constexpr size_t kSamples = 128;
  Fit fit(2);
  for (size_t sample = 0; sample < kSamples; ++sample) {
    const uint64_t random = mix(sample, 0);
    Extent cell;
    for (size_t k = 0; k < 3; ++k) cell[k] = (random >> 20 * k & 0xFFFFF) * pass.grid.extent[k] >> 20;
    cell[axis] = sample % 2 * (pass.grid.extent[axis] - 1);
    const ptrdiff_t inward = pass.grid.strides[axis] * (sample % 2 == 0 ? 1 : -1);
    const float* at = pass.evens + pass.grid.at(cell[0], cell[1], cell[2]);
    *fit.target() = at[0] - at[inward];
    *fit.feature(0) = at[inward] - at[2 * inward];
    *fit.feature(1) = at[2 * inward] - at[3 * inward];
    fit.advance(1, nullptr);
  }
  return fit.solve(
      {.population = pass.cells(), .most_weights = 2, .fraction_bits = fraction_bits, .noise = 0.5F});
}

void fill_margins(const Pass& pass, Channel channel) {
  constexpr int kFractionBits = 3;
  for (size_t axis = 3; axis-- > 0;) {
    std::vector<float> weights(2);
    if (pass.cells() >= kLeastFittedPass && pass.grid.extent[axis] > 3)
      weights = channel.weights(2, kFractionBits, [&] { return fit_ends(pass, axis, kFractionBits); });
    extend_evens(pass, axis, {weights[0], weights[1]});
  }
}

void code_pyramid(Pyramid pyramid, Channel channel) {
  auto& passes = pyramid.passes;
  while (cells_in(passes.back().grid.extent) > 1) {
    pyramid.add(choose_axis(pyramid, channel));
    if (channel.writer != nullptr) split_cells(passes[passes.size() - 2], passes.back());
  }
  float& corner = *passes.back().evens;
  corner =
      channel.weights(1, 2, [&] { return std::vector{static_cast<int32_t>(std::lrint(4 * corner))}; })[0];
  for (size_t k = passes.size() - 1; k > 0; --k) {
    fill_margins(passes[k], channel);
    code_pass(passes[k], std::min<size_t>(k, kPassGroups) - 1, channel);
    merge_cells(passes[k], passes[k - 1]);
  }
}

}  // namespace

bool is_smooth(const Extent& extent, float* cells, const uint8_t* mask) {
  return std::ranges::min(roughness_of({extent, cells, mask})) < 0.75F;
}

void write_interpolated(const Extent& extent, float* cells, const uint8_t* mask, TokenWriter& writer) {
  code_pyramid({extent, cells, mask}, {.writer = &writer});
}

void read_interpolated(const Extent& extent, float* cells, const uint8_t* mask, TokenReader& reader) {
  code_pyramid({extent, cells, mask}, {.reader = &reader});
}

}  // namespace tp::codec
