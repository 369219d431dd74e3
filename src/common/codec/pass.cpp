// An odd cell is guessed from pairs of even cells that face each other across it. What the guess leaves is
// then predicted from what was left in earlier rows and planes, so that a whole row is done in vectors.
#include "common/codec/pass.hpp"

#include "common/codec/floats.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/pass.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/pass_tokens-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

struct Term {
  ptrdiff_t offset;
  float weight;
};
using Terms = std::vector<Term>;

// The first `count` of the displacements within the margins that have a `rank(z, y, x)` above zero.
template <class Rank>
Terms nearest_terms(const Grid& grid, size_t count, Rank rank) {
  std::vector<std::pair<int, ptrdiff_t>> ranked;
  const auto reach = [&](size_t axis) { return std::min<int>(2, grid.extent[axis] - 1); };
  for (int z = -reach(0); z <= reach(0); ++z) {
    for (int y = -reach(1); y <= reach(1); ++y) {
      for (int x = -reach(2); x <= reach(2); ++x) {
        if (const int place = rank(std::array{z, y, x}); place > 0)
          ranked.emplace_back(place, -grid.at(z, y, x));
      }
    }
  }
  std::ranges::sort(ranked);
  Terms terms(std::min(count, ranked.size()));
  for (size_t k = 0; k < terms.size(); ++k) terms[k].offset = -ranked[k].second;
  return terms;
}

int square_of(const std::array<int, 3>& to) { return to[0] * to[0] + to[1] * to[1] + to[2] * to[2]; }

// Each is the nearer cell of a pair, from the even cell before the odd one. Those on the axis come first.
Terms pair_terms(const Pass& pass, size_t count) {
  return nearest_terms(pass.grid, count, [&](const std::array<int, 3>& to) {
    const int along = to[pass.axis];
    return along > 0 || square_of(to) == along * along ? -along : 2 + square_of(to) - along;
  });
}

Terms earlier_terms(const Pass& pass, size_t count) {
  return nearest_terms(pass.grid, count, [](const std::array<int, 3>& to) {
    return std::pair(to[0], to[1]) >= std::pair(0, 0)
               ? 0
               : 2 * square_of(to) + (std::ranges::count(to, 0) == 2 ? 0 : 3);
  });
}

Terms weighted(Terms terms, const std::vector<float>& weights) {
  for (size_t k = 0; k < terms.size(); ++k) terms[k].weight = weights[k];
  std::erase_if(terms, [](const Term& term) { return term.weight == 0; });
  return terms;
}

HWY_INLINE Reals rounded(Reals values) { return values + reals(kRounder<float>) - reals(kRounder<float>); }

void sample_pairs(const Pass& pass, std::span<const Term> terms, ptrdiff_t at, const Fit fit) {
  for (size_t i = 0; i < kRunCells; i += kRealLanes) {
    const float* before = pass.evens + at + i;
    const float* after = before + pass.across();
    const Reals nearest = reals_at(before) + reals_at(after);
    put(reals_at(pass.odds + at + i) - nearest * reals(0.5F), fit.target() + i);
    for (size_t k = 0; k < terms.size(); ++k)
      put(reals_at(before + terms[k].offset) + reals_at(after - terms[k].offset) - nearest,
          fit.feature(k) + i);
  }
}

// Rounding stands in for the coding of the neighbours, which is yet to come.
void sample_earlier(const float* odds, std::span<const Term> terms, const Fit fit) {
  for (size_t i = 0; i < kRunCells; i += kRealLanes) {
    put(reals_at(odds + i), fit.target() + i);
    for (size_t k = 0; k < terms.size(); ++k)
      put(rounded(reals_at(odds + i + terms[k].offset)), fit.feature(k) + i);
  }
}

// Calls `work.run<kVectors>(at, count)` along each row, where `count` cells of the row are left. Several
// vectors share each term's loads, and hide the latency of its sum.
template <class Work>
void along_rows(const Work work) {
  const Pass& pass = work.pass;
  for (size_t z = 0; z < pass.odd_extent[0]; ++z) {
    for (size_t y = 0; y < pass.odd_extent[1]; ++y) {
      ptrdiff_t at = pass.grid.at(z, y);
      const ptrdiff_t end = at + pass.odd_extent[2];
      for (; at + 3 * kRealLanes < end; at += 4 * kRealLanes) work.template run<4>(at, end - at);
      for (; at + kRealLanes < end; at += 2 * kRealLanes) work.template run<2>(at, end - at);
      if (at < end) work.template run<1>(at, end - at);
    }
  }
}

struct Guess {
  Pass pass;
  std::span<const Term> terms;
  bool writes;

  template <ptrdiff_t kVectors>
  HWY_INLINE void run(ptrdiff_t at, ptrdiff_t count) const {
    const float* before = pass.evens + at;
    const float* after = before + pass.across();
    std::array<Reals, kVectors> nearest;
    std::array<Reals, kVectors> sums;
#pragma GCC unroll 4
    for (ptrdiff_t i = 0; i < kVectors; ++i) {
      nearest[i] = reals_at(before + i * kRealLanes) + reals_at(after + i * kRealLanes);
      sums[i] = reals(0);
    }
    for (const Term& term : terms) {
#pragma GCC unroll 4
      for (ptrdiff_t i = 0; i < kVectors; ++i) {
        const Reals pair =
            reals_at(before + term.offset + i * kRealLanes) + reals_at(after - term.offset + i * kRealLanes);
        sums[i] += (pair - nearest[i]) * reals(term.weight);
      }
    }
#pragma GCC unroll 4
    for (ptrdiff_t i = 0; i < kVectors; ++i, at += kRealLanes, count -= kRealLanes) {
      const Reals guess = nearest[i] * reals(0.5F) + only_coded(pass.mask, at, count, sums[i]);
      put(guess, pass.guesses + at);
      if (writes) put(only_coded(pass.mask, at, count, reals_at(pass.odds + at) - guess), pass.odds + at);
    }
  }
};

struct Refine {
  Pass pass;
  std::span<const Term> terms;
  bool writes;

  template <ptrdiff_t kVectors>
  HWY_INLINE void run(ptrdiff_t at, ptrdiff_t count) const {
    constexpr float kFlush = 64;  // Keeps a fading sum from reaching the denormals, which are slow.
    std::array<Reals, kVectors> sums;
#pragma GCC unroll 4
    for (Reals& sum : sums) sum = reals(kFlush);
    // The row before was stored last, so it is loaded last.
    for (size_t k = terms.size(); k-- > 0;) {
#pragma GCC unroll 4
      for (ptrdiff_t i = 0; i < kVectors; ++i)
        sums[i] += reals_at(pass.odds + at + terms[k].offset + i * kRealLanes) * reals(terms[k].weight);
    }
#pragma GCC unroll 4
    for (ptrdiff_t i = 0; i < kVectors; ++i, at += kRealLanes, count -= kRealLanes) {
      const Reals expected = only_coded(pass.mask, at, count, sums[i] - reals(kFlush));
      if (writes) {
        const Reals residual = rounded(reals_at(pass.odds + at) - expected);
        // A wild one is dropped. Its cell then fails the check of the bound.
        put(hn::IfThenElseZero(hn::Abs(residual) < reals(0x1p21F), residual), pass.residuals + at);
      }
      put(expected + reals_at(pass.residuals + at), pass.odds + at);
    }
  }
};

Terms choose_pairs(const Pass& pass, Channel channel) {
  if (pass.cells() < kLeastFittedPass)
    return pass.grid.extent[pass.axis] > 2 ? Terms{{-pass.across(), -1.0F / 16}} : Terms();
  const Terms terms = pair_terms(pass, std::min<size_t>(11, 3 + pass.cells() / 256));
  return weighted(terms, channel.fitted(pass, terms.size(), 7, [&](ptrdiff_t at, const Fit& fit) {
    sample_pairs(pass, terms, at, fit);
  }));
}

Terms choose_earlier(const Pass& pass, Channel channel) {
  if (pass.cells() < kLeastFittedPass) return {};
  const Terms terms = earlier_terms(pass, std::min<size_t>(15, 3 + pass.cells() / 256));
  return weighted(terms, channel.fitted(pass, terms.size(), 10, [&](ptrdiff_t at, const Fit& fit) {
    sample_earlier(pass.odds + at, terms, fit);
  }));
}

void code_odds(const Pass& pass, size_t group, Channel channel) {
  const bool writes = channel.writer != nullptr;
  along_rows(Guess{pass, choose_pairs(pass, channel), writes});
  const Terms earlier = choose_earlier(pass, channel);
  if (!writes) code_residuals(pass, group, channel);
  along_rows(Refine{pass, earlier, writes});
  if (writes) code_residuals(pass, group, channel);
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(code_odds);

void code_pass(const Pass& pass, size_t group, Channel channel) {
  HWY_DYNAMIC_DISPATCH(code_odds)(pass, group, channel);
}

}  // namespace tp::codec
#endif
