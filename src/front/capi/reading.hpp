// What the two halves of <tidepool/results.h> share: the handles, and memory that goes to the caller.
#pragma once

#include <tidepool/results.h>

#include <cmath>

#include "front/capi/boundary.hpp"
#include "results/reader/describe.hpp"
#include "results/reader/figures.hpp"

struct tidepool_results {
  tp::Reader reader;
};
struct tidepool_results_run {
  tp::Run run;
  tp::AtDeleted at_deleted = tp::AtDeleted::kFail;
};
struct tidepool_results_step {
  tp::Step step;
  std::optional<uint32_t> level;  // Each field's coarsest by default.
};

namespace tp::capi {

// Runs `body` at the boundary, unless one of the required pointers is null.
template <class Body>
tidepool_status call(std::initializer_list<const void*> required, Body&& body) {
  return guarded([&]() -> Result<> {
    if (std::ranges::find(required, nullptr) != required.end()) return null_argument("an argument");
    return body();
  });
}

// A copy, for the caller to give to tidepool_results_free().
template <class T>
T* hand_out(std::span<const T> items) {
  auto* copy = static_cast<T*>(::operator new(items.size_bytes()));
  std::ranges::copy(items, copy);
  return copy;
}

// The pointers, then the characters that they point to.
const char** hand_out_texts(const std::vector<std::string>& texts);

// The lengths of its own axes, and then ones.
Point padded_shape(const FieldSpec& field);
// From components as users count them, to whom a complex value is one.
std::vector<uint32_t> stored_components(Dtype dtype, std::span<const uint32_t> components);

// Of a tidepool_results_field or a tidepool_results_sample.
void set_figures(const Stats& stats, auto& figures) {
  const auto figure = [&](double value) { return stats.count > 0 ? value : std::nan(""); };
  figures.count = stats.count;
  figures.min = figure(stats.min);
  figures.max = figure(stats.max);
  figures.mean = figure(stats.mean);
  figures.variance = variance(stats);
}

inline char* hand_out(const Json& json) {
  const std::string text = json_text(json);
  return hand_out<char>({text.c_str(), text.size() + 1});
}

}  // namespace tp::capi
