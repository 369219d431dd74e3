// Codes the odd cells of one pass. Writing and reading take the same steps, so one function does either.
#pragma once

#include "common/codec/least_squares.hpp"
#include "common/codec/pyramid.hpp"
#include "common/codec/tokens.hpp"
#include "common/codec/weights.hpp"

namespace tp::codec {

// Fewer cells could not pay for weights of their own.
constexpr size_t kLeastFittedPass = 1000;

// One of the two is null.
struct Channel {
  TokenWriter* writer = nullptr;
  TokenReader* reader = nullptr;

  // The writer sends what `fit()` gives.
  template <class FitWeights>
  [[nodiscard]] std::vector<float> weights(size_t count, int fraction_bits, FitWeights fit) const {
    const std::vector<int32_t> fixed =
        writer != nullptr ? fit() : get_weights(count, fraction_bits, reader->bits());
    if (writer != nullptr) put_weights(fixed, fraction_bits, writer->bits());
    std::vector<float> all(fixed.begin(), fixed.end());
    for (float& weight : all) weight /= static_cast<float>(1 << fraction_bits);
    return all;
  }

  // At most `most` of `count` weights, fitted to what `sample(at, fit)` says of the runs of odd cells at
  // `at`.
  template <class Sample>
  [[nodiscard]] std::vector<float> fitted(const Pass& pass, size_t count, size_t most, Sample sample) const {
    const size_t cells = pass.cells();
    return weights(count, fraction_bits_for(cells), [&] {
      Fit fit(count);
      sample_runs(pass.odd_extent, [&](size_t z, size_t y, size_t x, size_t length) {
        const ptrdiff_t at = pass.grid.at(z, y, x);
        sample(at, fit);
        fit.advance(length, pass.mask == nullptr ? nullptr : pass.mask + at);
      });
      return fit.solve({cells, most, fraction_bits_for(cells), 0.2F});
    });
  }
};

// The finest pass has contexts of its own, and the others share theirs.
constexpr size_t kPassGroups = 2;
constexpr size_t kPassLevels = 40;
constexpr std::array<Family, 1> kPassFamilies{0};
constexpr Contexts kPassContexts{kPassGroups * kPassLevels, kPassFamilies};

// Takes the decoded even cells with their margins and, for a writer, the odd cells. Sets the other arrays,
// and the odd cells to what the guesses leave of their decoded values.
void code_pass(const Pass& pass, size_t group, Channel channel);

}  // namespace tp::codec
