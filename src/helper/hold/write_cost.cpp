#include "helper/hold/write_cost.hpp"

#include <cmath>
#include <numeric>

namespace tp {
namespace {

constexpr size_t kLeastSamples = 4;
constexpr size_t kMostSamples = 32;
constexpr size_t kOutdatedAge = 200;  // So trying the other way takes about a fiftieth of a long burst.
constexpr double kNegligibleLoss = 0.03;
// A full link gives a steady rate. One that scatters has gaps, and a few poor samples prove nothing.
constexpr double kStandardErrors = 2;

}  // namespace

void WriteCost::note(double rate, bool was_writing) {
  Samples& own = was_writing ? writing_ : quiet_;
  Samples& other = was_writing ? quiet_ : writing_;
  own.rates.push_back(rate);
  if (own.rates.size() > kMostSamples) own.rates.pop_front();
  own.age = 0;
  if (++other.age >= kOutdatedAge) other.rates.clear();
}

bool WriteCost::allows_writes() const {
  if (quiet_.are_wanted() || quiet_.mean() == 0) return false;
  if (writing_.are_wanted()) return true;
  const double doubt = kStandardErrors * std::sqrt(quiet_.variance_of_mean() + writing_.variance_of_mean());
  return writing_.mean() + doubt >= (1 - kNegligibleLoss) * quiet_.mean();
}

bool WriteCost::Samples::are_wanted() const { return rates.size() < kLeastSamples; }

double WriteCost::Samples::mean() const {
  return std::reduce(rates.begin(), rates.end()) / static_cast<double>(rates.size());
}

double WriteCost::Samples::variance_of_mean() const {
  const double centre = mean();
  double squares = 0;
  for (const double rate : rates) squares += (rate - centre) * (rate - centre);
  return squares / static_cast<double>(rates.size() * (rates.size() - 1));
}

}  // namespace tp
