// Made-up surveys.
#pragma once

#include "operator/scaling/survey.hpp"

namespace tp::scaling {

inline const RunId kJet{"jet", "0"};

inline HelperReport report_of(double busy_seconds, uint64_t blocks) {
  return {
      .gauges = {{"busy_seconds", busy_seconds}},
      .runs = {{.run = kJet, .blocks = blocks, .raw_bytes = 800 * blocks, .encoded_bytes = 100 * blocks}}};
}

// Of the helpers "h0", "h1" and so on.
inline Survey survey_at(Duration time, std::vector<std::optional<HelperReport>> reports) {
  Survey survey{Instant(time), {.runs = {{.id = kJet}}}, std::move(reports)};
  for (size_t i = 0; i < survey.reports.size(); ++i)
    survey.pool.helpers.push_back(
        {.id = fmt::format("h{}", i), .address = fmt::format("host-{}:1", i), .pid = 1});
  return survey;
}

}  // namespace tp::scaling
