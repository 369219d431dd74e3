#include "helper/upkeep/thinning.hpp"

#include <cmath>

namespace tp::upkeep {
namespace {

using Content = StepFacts::Content;
using Windows = StepFacts::Windows;

// A step that is dated later than now by this much was dated by a wrong clock.
constexpr int64_t kMostClockLeadMs = 60'000;

int64_t expires_at(const Expiry& rule, int64_t published_unix_ms) {
  if (rule.after_seconds == 0) return INT64_MIN;
  return std::min(published_unix_ms, INT64_MAX / 2) +
         static_cast<int64_t>(std::ceil(1000 * rule.after_seconds));
}

void append_step(std::vector<StepRange>& ranges, StepIndex step) {
  if (ranges.empty() || ranges.back().to != step) ranges.push_back({step, step});
  ++ranges.back().to;
}

void lower(std::optional<int64_t>& least, int64_t value) { least = std::min(least.value_or(value), value); }

class Thinner {
 public:
  Thinner(const UpkeepNote& note, const RunFacts& facts)
      : facts_(facts),
        drops_(facts.has_condition || (note.has_drops && !note.windows.empty())),
        thinning_{.note = note} {}

  Thinning decide() && {
    std::erase_if(note_.lasting, [&](const StepRange& steps) { return steps.to <= note_.expired; });
    if (drops_) note_.dropped = walk(note_.dropped, &Thinner::drop);
    if (std::ranges::any_of(facts_.rules, [](const Expiry& rule) { return rule.keep_last > 0; }))
      note_.counted = walk(std::max(note_.counted, note_.expired), &Thinner::count);
    if (std::ranges::any_of(facts_.rules, &Expiry::is_set)) walk(note_.expired, &Thinner::expire);
    forget();
    return std::move(thinning_);
  }

 private:
  // Gives the first step that is not passed.
  StepIndex walk(StepIndex from, bool (Thinner::*passes)(StepIndex, const StepFacts&)) {
    const StepIndex stop = std::min(note_.scanned, from + kMostStepsInAVisit);
    for (StepIndex index = from; index < stop; ++index) {
      const std::optional<StepFacts> step = facts_.step(index);
      if (!step || !(this->*passes)(index, *step)) return index;
    }
    thinning_.has_more |= stop < note_.scanned && (passes != &Thinner::expire || note_.expired > from);
    return stop;
  }

  [[nodiscard]] bool was_counted(StepIndex index) const {
    const auto steps = std::ranges::upper_bound(note_.lasting, index, {}, &StepRange::to);
    return steps != note_.lasting.end() && steps->has(index);
  }

  // One that is gone is deleted again, since that may have been interrupted.
  bool drop(StepIndex index, const StepFacts& step) {
    if (step.content == Content::kLasting || was_counted(index)) return true;
    if (step.windows == Windows::kAveraged) append_step(thinning_.drops, index);
    return step.windows != Windows::kPending;
  }

  // A step is one of the last only if it will stay. `rm` may take it, but then takes all older ones too.
  bool count(StepIndex index, const StepFacts& step) {
    if (drops_ && step.windows == Windows::kPending) return false;
    if (step.content == Content::kLasting || (step.content >= Content::kEmpty && !drops_) ||
        (step.content == Content::kSnapshots && step.windows == Windows::kNoResult))
      append_step(note_.lasting, index);
    return true;
  }

  [[nodiscard]] bool has_later_steps(StepIndex index, uint64_t wanted) const {
    uint64_t later = 0;
    for (auto steps = note_.lasting.rbegin(); steps != note_.lasting.rend() && later < wanted; ++steps)
      later += steps->to - std::clamp(index + 1, steps->from, steps->to);
    return later >= wanted;
  }

  [[nodiscard]] std::optional<int64_t> due_time(StepIndex index, int64_t date, bool by_age = false) const {
    std::optional<int64_t> due;
    for (const Expiry& rule : facts_.rules) {
      if ((by_age ? rule.after_seconds > 0 : rule.is_set()) && has_later_steps(index, rule.keep_last))
        lower(due, expires_at(rule, facts_.now.past_gaps(date)));
    }
    return due;
  }

  bool expire(StepIndex index, const StepFacts& step) {
    if (step.content == Content::kGone) {
      if (note_.expired == index) ++note_.expired;
      return true;
    }
    std::optional<int64_t> due = due_time(index, step.published_unix_ms);
    if (due && *due > INT64_MIN && *due <= facts_.now.earliest_unix_ms) {
      const std::optional<int64_t> date = facts_.true_date(index, step.published_unix_ms);
      if (!date) return false;
      due = due_time(index, *date);
    }
    if (!due) {  // The count of the last steps may be what waits.
      thinning_.is_held = drops_ && note_.counted < note_.scanned && !thinning_.has_more;
      return false;
    }
    const bool is_due = *due <= facts_.now.earliest_unix_ms;
    if (!is_due) lower(thinning_.due_unix_ms, *due);
    if (step.windows == Windows::kPending) {
      thinning_.is_held = is_due;
      return false;
    }
    if (is_due) note_.expired = index + 1;
    if (*due == INT64_MIN) append_step(thinning_.outnumbered, index);
    // Only a later step can show that one with a false date is old.
    return is_due || step.published_unix_ms > facts_.now.latest_unix_ms + kMostClockLeadMs;
  }

  // A summary expires when its step would have by age.
  void forget() {
    for (const auto& [index, date] : facts_.summary_dates) {
      const std::optional<int64_t> due = due_time(index, date, true);
      if (!due) return;
      if (*due <= facts_.now.earliest_unix_ms) {
        thinning_.forgotten = index + 1;
        continue;
      }
      lower(thinning_.due_unix_ms, *due);
      if (date <= facts_.now.latest_unix_ms + kMostClockLeadMs) return;
    }
  }

  const RunFacts& facts_;
  bool drops_;
  Thinning thinning_;
  UpkeepNote& note_ = thinning_.note;
};

}  // namespace

Thinning decide_thinning(const UpkeepNote& note, const RunFacts& facts) {
  return Thinner(note, facts).decide();
}

std::optional<int64_t> run_expires_at(const Rules& rules, int64_t ended_unix_ms) {
  std::optional<int64_t> due;
  for (const Expiry& rule : rules) {
    if (rule.is_set() && rule.keep_last == 0) lower(due, expires_at(rule, ended_unix_ms));
  }
  return due;
}

}  // namespace tp::upkeep
