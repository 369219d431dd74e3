// What a record says about speed. docs/load-testing.md defines each figure.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "operator/load/record.hpp"

namespace tp::load {

// The promised limit on one answer, and the mark that stalls are counted against.
constexpr Micros kAnswerLimit = 2'000'000;

struct StepFigures {
  uint32_t simulation = 0;
  StepIndex step = 0;
  Micros due = 0;          // Of its first block.
  Micros last_answer = 0;  // Resends aside.
  Micros stall = 0;        // A block that was never saved counts until its rank gave up.
  uint32_t saved = 0;
  std::optional<Micros> lag;  // Known if the step was seen, and the record has all of its blocks.
};

// For each step that has an attempt, in order.
std::vector<StepFigures> step_figures(const LoadRecord& record);

nlohmann::json figures_of(const LoadRecord& record);
// Lines for people, from figures_of().
std::string describe_figures(const nlohmann::json& figures);

}  // namespace tp::load
