// The steps that an export or a dataset takes, and what it must tell its user that it lacks.
#pragma once

#include "results/reader/reader.hpp"

namespace tp {

struct SeriesChoice {
  std::string name;
  std::optional<std::string> run;  // The newest by default.
  bool timeline = false;
  int64_t from = INT64_MIN;
  int64_t to = INT64_MAX;
};

struct Series {
  std::vector<TimelinePart> parts;  // At least one. Only a single one may be empty.
  // A sentence for each kind of step in the chosen range that is not in `parts`, with the way to get it.
  std::vector<std::string> left_out;
};

Result<Series> read_series(const Reader& reader, const SeriesChoice& choice);
// Gives it to `use`. If that fails since one of the steps has been deleted meanwhile, it begins again.
Result<> with_series(const Reader& reader, const SeriesChoice& choice,
                     const std::function<Result<>(const Series&)>& use);

// A job's last steps are published some time after it exits. Blocks while the chosen run is open and goes on
// publishing steps of the range, for about `limit` at most. Calls `waiting` for each step that comes.
Result<> await_publishing(const Reader& reader, const SeriesChoice& choice, std::chrono::milliseconds limit,
                          const std::function<void(int64_t step)>& waiting);

}  // namespace tp
