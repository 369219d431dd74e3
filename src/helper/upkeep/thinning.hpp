// Which steps the pool deletes. No I/O. A step is passed only on what is known of it, so facts that are
// missing or old make less go, and never more.
#pragma once

#include "common/store/upkeep_files.hpp"
#include "helper/upkeep/time_of_day.hpp"

namespace tp::upkeep {

constexpr StepIndex kMostStepsInAVisit = 512;

struct StepFacts {
  enum class Content : uint8_t {
    kGone,       // Its deletion has begun.
    kNothing,    // No field was due, or it is a window in which nothing counts.
    kEmpty,      // Its writers have ended it with no field.
    kSnapshots,  // Its run's `keep_if` is false of it or not yet evaluated, or else all its fields have
                 // `drop_snapshots`.
    kLasting,
  };
  // Of several windows, the highest counts.
  enum class Windows : uint8_t {
    kAveraged,  // Each is published, with all the results that the step asks of it.
    kUnknown,   // One is published, and nothing tells what it had.
    kNoResult,  // One is published without such a result.
    kPending,
  };

  Content content = Content::kGone;
  Windows windows = Windows::kAveraged;
  int64_t published_unix_ms = 0;
};

// The run's own and its owner's.
using Rules = std::array<Expiry, 2>;

struct RunFacts {
  Rules rules;
  TimeOfDay now;
  std::function<std::optional<StepFacts>(StepIndex)> step;  // Nothing unless all of it could be read.
  // When the step appeared, given its manifest's date. Nothing if that could not be read.
  std::function<std::optional<int64_t>(StepIndex, int64_t)> true_date;
  bool has_condition = false;                  // The run has a `keep_if`.
  std::map<StepIndex, int64_t> summary_dates;  // Of the oldest ones.
};

struct Thinning {
  std::vector<StepRange> drops;
  std::vector<StepRange> outnumbered;  // Those that expire for `keep_last` alone, and so leave a summary.
  StepIndex forgotten = 0;             // The summaries before this step are too old.
  // The note once those are deleted, and every step before its `expired`. Each of these two cursors holds by
  // itself.
  UpkeepNote note;
  bool has_more = false;               // It stopped at the limit.
  bool is_held = false;                // The next step would expire, but for a window.
  std::optional<int64_t> due_unix_ms;  // When the next step grows too old.
};

Thinning decide_thinning(const UpkeepNote& note, const RunFacts& facts);

// When a closed run whose steps have all expired is too old itself. Nothing unless a rule keeps no step.
std::optional<int64_t> run_expires_at(const Rules& rules, int64_t ended_unix_ms);

}  // namespace tp::upkeep
