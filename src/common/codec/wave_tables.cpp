#include "common/codec/wave_tables.hpp"

#include <cmath>
#include <numeric>
#include <optional>

#include "common/codec/token_tables.hpp"

namespace tp::codec {
namespace {

// A family has Student's t at 64 scales, six to an octave, and with four tails. The split contexts have a
// family for each distance, and the others share the last.
constexpr size_t kWaveFamilies = 5;
constexpr int kWaveScales = 64;
constexpr int kWaveTails = Shape::kTails;

struct WaveDistribution {
  std::array<uint16_t, kWaveTokens + 1> starts;
  std::array<uint16_t, kWaveTokens> costs;
};

WaveDistribution make_distribution(size_t family, Shape shape) {
  constexpr std::array kSixthsOfOctave{91, 102, 114, 128, 144, 161};
  const bool is_split = family + 1 < kWaveFamilies;
  const int unit = is_split ? 1 : 2;
  const double scale = std::ldexp(kSixthsOfOctave[shape.scale % 6] * unit, shape.scale / 6 - 12);
  const double centre = is_split ? (static_cast<double>(family) + 0.5) / 8 : 0.25;
  const auto below = [&](int residual) {
    return student_share((residual - 0.5 - centre) / scale, shape.tail);
  };
  WaveDistribution made{};
  made.starts.back() = kWaveSlots;
  for (size_t token = 1; token < kWaveTokens; ++token) {
    const int number = unit * (token + 1 < kWaveTokens ? kLeastOfToken[token] : kLeastOfLastToken);
    const double share = below(number / 2 + 1) - below(1 - (number + 1) / 2);
    const auto slots = static_cast<uint16_t>(std::rint(share * (kWaveSlots - kWaveTokens)));
    made.starts[token] = std::max<uint16_t>(token + slots, made.starts[token - 1] + 1);
  }
  for (size_t token = 0; token < kWaveTokens; ++token)
    made.costs[token] =
        cost_of_slots((made.starts[token + 1] - made.starts[token]) << (kSlotBits - kWaveSlotBits));
  return made;
}

const WaveDistribution& distribution(size_t context, Shape shape) {
  static std::array<std::atomic<const WaveDistribution*>, kWaveFamilies * kWaveScales * kWaveTails> all;
  const size_t family = context < kSplitContexts ? context % 4 : kWaveFamilies - 1;
  return made_once(all[(family * kWaveScales + shape.scale) * kWaveTails + shape.tail],
                   [&] { return make_distribution(family, shape); });
}

// For a context that the samples missed: the scale of the errors that make its level.
Shape usual_shape(size_t context) {
  const int level = context < kSplitContexts ? context / 4 : kSplitLevels - 2;
  return {.scale = 3 * level + 9, .tail = 0};
}

// The cost has one valley, so it walks downhill. A change of tail goes with a change of scale.
Shape cheapest_shape(size_t context, const std::array<uint32_t, kWaveTokens>& counts, Shape best) {
  const auto cost_of = [&](Shape shape) {
    if (shape.scale < 0 || shape.scale >= kWaveScales || shape.tail < 0 || shape.tail >= kWaveTails)
      return UINT32_MAX;
    return std::inner_product(counts.begin(), counts.end(), distribution(context, shape).costs.begin(), 0U);
  };
  uint32_t least = cost_of(best);
  constexpr std::array<Shape, 10> kMoves{
      {{4, 0}, {-4, 0}, {1, 0}, {-1, 0}, {0, 1}, {0, -1}, {1, 1}, {-1, -1}, {3, 1}, {-3, -1}}};
  for (size_t move = 0, failed = 0; failed < kMoves.size();) {
    const Shape next{best.scale + kMoves[move].scale, best.tail + kMoves[move].tail};
    if (const uint32_t cost = cost_of(next); cost < least) {
      least = cost;
      best = next;
      failed = 0;
    } else {
      ++failed;
      move = (move + 1) % kMoves.size();
    }
  }
  return best;
}

constexpr unsigned kOddsBits = 5;
constexpr unsigned kOdds = 1U << kOddsBits;

// The slots of a coded cell's mark.
uint16_t slots_at_odds(unsigned odds) {
  constexpr std::array<uint16_t, kOdds / 2> kRare{1,   2,   5,    12,   27,   60,   120,  220,
                                                  390, 660, 1080, 1700, 2600, 3800, 5350, 7200};
  return odds < kRare.size() ? kRare[odds] : kWaveSlots - kRare[kOdds - 1 - odds];
}

unsigned nearest_odds(uint64_t coded, uint64_t escapes) {
  const uint64_t twice = (10 * coded + 3) * 2 * kWaveSlots / (10 * (coded + escapes) + 6);
  unsigned odds = 0;
  for (unsigned half = kOdds / 2; half > 0; half /= 2)
    odds += uint64_t{slots_at_odds(odds + half - 1)} + slots_at_odds(odds + half) < twice ? half : 0;
  return odds;
}

// For a context that the samples missed, the cells to the left, above and behind vote.
unsigned usual_odds(size_t context) { return 20 - 4 * (context & 1) - (context & 4) - (context >> 5 & 1); }

// Each shape is sent as a change from the one that `shape_of` is given: the last in its family, a level
// higher.
template <class ShapeOf, class OddsOf>
WaveTables wave_tables(bool has_escapes, ShapeOf shape_of, OddsOf odds_of) {
  WaveTables tables;
  std::array<Shape, kWaveContexts> shapes;
  for (size_t context = 0; context < kIdleContext; ++context) {
    Shape expected = usual_shape(context);
    if (context >= 4) {
      const size_t earlier = context - (context < kSplitContexts ? 4 : 1);
      expected = {shapes[earlier].scale + expected.scale - usual_shape(earlier).scale, shapes[earlier].tail};
    }
    expected.scale = std::clamp(expected.scale, 0, kWaveScales - 1);
    shapes[context] = shape_of(context, expected).value_or(usual_shape(context));
    std::copy_n(&distribution(context, shapes[context]).starts[1], kWaveTokens,
                tables.by_context[context].begin());
  }
  tables.by_context[kIdleContext].fill(kWaveSlots);
  for (size_t token = 0; token < kWaveTokens; ++token) {
    for (size_t context = 0; context < kWaveContexts; ++context)
      tables.by_token[token][context] = tables.by_context[context][token];
  }
  for (size_t context = 0; has_escapes && context < kMarkContexts; ++context)
    tables.escapes[context] = slots_at_odds(odds_of(context).value_or(usual_odds(context)));
  return tables;
}

constexpr unsigned kTailBits = 2;
constexpr unsigned kScaleOrder = 1;

}  // namespace

WaveTables choose_wave_tables(const WaveCounts& counts, bool has_escapes, BitWriter& bits) {
  const auto is_sent = [&](uint32_t samples) {
    bits.put(samples >= 2 ? 1 : 0, 1);
    return samples >= 2;
  };
  const auto shape_of = [&](size_t context, Shape expected) -> std::optional<Shape> {
    const auto& tokens = counts.tokens[context];
    if (!is_sent(std::reduce(tokens.begin(), tokens.end()))) return std::nullopt;
    const Shape shape = cheapest_shape(context, tokens, expected);
    bits.put_signed(shape.scale - expected.scale, kScaleOrder);
    bits.put(shape.tail, kTailBits);
    return shape;
  };
  const auto odds_of = [&](size_t context) -> std::optional<unsigned> {
    const uint32_t coded = counts.marks[context];
    const uint32_t escapes = counts.marks[kMarkContexts + context];
    if (!is_sent(coded + escapes)) return std::nullopt;
    const unsigned odds = nearest_odds(coded, escapes);
    bits.put(odds, kOddsBits);
    return odds;
  };
  return wave_tables(has_escapes, shape_of, odds_of);
}

WaveTables read_wave_tables(bool has_escapes, BitReader& bits) {
  const auto shape_of = [&](size_t /*context*/, Shape expected) -> std::optional<Shape> {
    if (bits.get(1) == 0) return std::nullopt;
    const int scale = std::clamp(expected.scale + bits.get_signed(kScaleOrder), 0, kWaveScales - 1);
    return Shape{scale, static_cast<int>(bits.get(kTailBits))};
  };
  const auto odds_of = [&](size_t /*context*/) {
    return bits.get(1) == 0 ? std::nullopt : std::optional(bits.get(kOddsBits));
  };
  return wave_tables(has_escapes, shape_of, odds_of);
}

}  // namespace tp::codec
