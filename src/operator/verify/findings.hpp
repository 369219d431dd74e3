// What a verification found. The findings of several parts add up.
#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "common/base/result.hpp"

namespace tp::verify {

enum class Promise : uint8_t { kSaved, kRight, kOrdered, kAnswered, kElastic, kUnblocked };
constexpr size_t kPromises = 6;

struct Breaches {
  static constexpr size_t kMaxExamples = 10;
  uint64_t count = 0;
  std::vector<std::string> examples;
};

struct Totals {
  uint64_t published_steps = 0;
  uint64_t incomplete_steps = 0;  // Rightly unpublished: they, or earlier ones, lack a block.
  uint64_t blocks = 0;            // In published steps.
  uint64_t cells = 0;             // Compared.
  uint64_t raw_bytes = 0;
  uint64_t files = 0;  // Manifests, and all that lies in the folders of published steps.
  uint64_t stored_bytes = 0;
  uint64_t encoded_bytes = 0;  // Of the published blocks alone.
  double worst_error = 0;
};

struct Findings {
  std::array<Breaches, kPromises> breaches;
  Totals totals;
  uint64_t unjudged_stalls = 0;  // Steps that stalled for over 2 s, when no limit was given.

  void breach(Promise promise, std::string what);
  void merge(const Findings& other);
  [[nodiscard]] const Breaches& of(Promise promise) const {
    return breaches.at(static_cast<size_t>(promise));
  }
  [[nodiscard]] uint64_t breach_count() const;
};

void to_json(nlohmann::json& json, const Findings& findings);
void from_json(const nlohmann::json& json, Findings& findings);
// Lines for people.
std::string describe_findings(const Findings& findings);

}  // namespace tp::verify
