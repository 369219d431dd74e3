#include "results/reader/series.hpp"

#include <ranges>
#include <set>

namespace tp {
namespace {

// With no step for this long, the pool has caught up.
constexpr std::chrono::milliseconds kQuiet{2000};

template <class Part>
void keep_range(const SeriesChoice& choice, std::vector<Part>& parts) {
  for (Part& part : parts) {
    std::erase_if(part.steps, [&](int64_t step) { return step < choice.from || step > choice.to; });
  }
  std::erase_if(parts, [](const Part& part) { return part.steps.empty(); });
}

// Whether the run may yet publish a step of the range, after those that it has.
bool range_goes_on(const SeriesChoice& choice, const Run& run, const std::vector<int64_t>& published) {
  const Declaration& declaration = run.declaration();
  if (published.empty()) return declaration.writers > 0 || declaration.first_step <= choice.to;
  return published.back() < choice.to &&
         static_cast<uint64_t>(choice.to) - static_cast<uint64_t>(published.back()) >=
             static_cast<uint64_t>(declaration.step_stride);
}

void note_earlier_runs(const std::vector<TimelinePart>& earlier, const Run& newest, Series& series) {
  if (earlier.empty()) return;
  size_t count = 0;
  for (const TimelinePart& part : earlier) count += part.steps.size();
  series.left_out.push_back(fmt::format(
      "{} is a restart, and leaves out {} steps of earlier runs, from {} to {}. For them all, ask for the "
      "timeline: `export --timeline`, or `timeline=True` in xarray. For one run alone, name it",
      to_string(newest.id()), count, earlier.front().steps.front(), earlier.back().steps.back()));
}

// `state` was read before `published`.
Result<> note_later_steps(const SeriesChoice& choice, const Run& run, RunState state,
                          const std::vector<int64_t>& published, Series& series) {
  if (state == RunState::kOpen) {
    series.left_out.push_back(fmt::format(
        "{} is still open, so {} may yet be published, and are left out. If its job has ended, `tidepool "
        "close` returns once every complete step is published",
        to_string(run.id()), published.empty() ? "steps" : fmt::format("steps after {}", published.back())));
    return {};
  }
  return read_newest_snapshot(run.store(), run.id()).map([&](const StoredSnapshot& stored) {
    std::set<int64_t> steps;
    for (const SavedBlock& block : stored.snapshot.blocks) {
      const int64_t step =
          run.declaration().writers > 0 ? number_in(block.digest) : run.declaration().step_number(block.step);
      if ((published.empty() || step > published.back()) && step >= choice.from && step <= choice.to)
        steps.insert(step);
    }
    if (steps.empty()) return;
    series.left_out.push_back(fmt::format(
        "{} has {} unpublished steps, from {} on, which are left out. `tidepool salvage` gets their blocks",
        to_string(run.id()), steps.size(), *steps.begin()));
  });
}

std::vector<int64_t> steps_of(const Run& run, const std::vector<TimelinePart>& parts) {
  const auto part = std::ranges::find(parts, run.id(), [](const TimelinePart& one) { return one.run.id(); });
  return part == parts.end() ? std::vector<int64_t>() : part->steps;
}

// What the run has yet to publish, or never will, of its stretch of the timeline.
Result<> note_unpublished(SeriesChoice choice, const Tenure& tenure, RunState state,
                          const std::vector<TimelinePart>& parts, Series& series) {
  if (tenure.is_superseded(choice.from)) return {};
  if (tenure.successor) choice.to = std::min(choice.to, tenure.successor->first_step - 1);
  const std::vector<int64_t> published = steps_of(tenure.run, parts);
  if (!range_goes_on(choice, tenure.run, published)) return {};
  return note_later_steps(choice, tenure.run, state, published, series);
}

// The same for each run but the newest.
Result<> note_gaps(const SeriesChoice& choice, std::span<const Tenure> tenures,
                   const std::vector<TimelinePart>& parts, Series& series) {
  for (const Tenure& tenure : std::views::reverse(tenures.first(tenures.size() - 1))) {
    if (tenure.is_superseded(std::max(choice.from, tenure.first_step))) continue;
    const Result<> noted = tenure.run.state().and_then(
        [&](RunState state) { return note_unpublished(choice, tenure, state, parts, series); });
    if (!noted) return noted;
  }
  return {};
}

Result<> note_superseded(const SeriesChoice& choice, std::span<const Tenure> tenures,
                         const std::vector<TimelinePart>& parts, Series& series) {
  return superseded_in(tenures, parts).map([&](std::vector<SupersededSteps> found) {
    keep_range(choice, found);
    for (const SupersededSteps& steps : found) series.left_out.push_back(to_string(steps));
  });
}

Result<std::vector<PastRun>> history_for(const Reader& reader, const SeriesChoice& choice) {
  if (choice.run) {
    if (choice.timeline) return fail(Code::kInvalid, "ask for one run or for the timeline, not for both");
    return reader.run(choice.name, choice.run).map([](const Run& run) { return std::vector{PastRun{run}}; });
  }
  Result<std::vector<PastRun>> history = reader.history(choice.name);
  // The newest run by itself is taken whole.
  while (history && !choice.timeline && history->back().deleted) history->pop_back();
  return history;
}

}  // namespace

Result<Series> read_series(const Reader& reader, const SeriesChoice& choice) {
  const Result<std::vector<PastRun>> history = history_for(reader, choice);
  if (!history) return fail(history.error());
  const Run& newest = std::ranges::find(history->rbegin(), history->rend(), false, &PastRun::deleted)->run;
  const Result<RunState> state = newest.state();
  if (!state) return fail(state.error());
  const Result<std::vector<Tenure>> tenures = tenures_in(*history);
  if (!tenures) return fail(tenures.error());
  const Result<std::vector<TimelinePart>> whole = parts_of(*tenures);
  if (!whole) return fail(whole.error());

  Series series{*whole};
  keep_range(choice, series.parts);
  if (!choice.timeline) {
    const auto is_earlier = [&](const TimelinePart& part) { return part.run.id() != newest.id(); };
    const auto own = std::ranges::find_if_not(series.parts, is_earlier);
    note_earlier_runs({series.parts.begin(), own}, newest, series);
    series.parts.erase(series.parts.begin(), own);
  }
  if (series.parts.empty()) series.parts.push_back({newest, {}});
  return note_superseded(choice, *tenures, *whole, series)
      .and_then([&] { return choice.timeline ? note_gaps(choice, *tenures, *whole, series) : Result<>(); })
      .and_then([&] { return note_unpublished(choice, tenures->back(), *state, *whole, series); })
      .map([&] { return std::move(series); });
}

Result<> with_series(const Reader& reader, const SeriesChoice& choice,
                     const std::function<Result<>(const Series&)>& use) {
  constexpr int kMostAttempts = 20;  // Steps may expire faster than they can be read.
  const auto has_lost_a_step = [](const TimelinePart& part) {
    const Result<std::vector<int64_t>> now = part.run.steps();
    return now && !std::ranges::includes(*now, part.steps);
  };
  for (int attempt = 1;; ++attempt) {
    const Result<Series> series = read_series(reader, choice);
    Result<> done = series.and_then(use);
    if (done || !series || done.error().code != Code::kNotFound || attempt == kMostAttempts ||
        std::ranges::none_of(series->parts, has_lost_a_step))
      return done;
  }
}

Result<> await_publishing(const Reader& reader, const SeriesChoice& choice, std::chrono::milliseconds limit,
                          const std::function<void(int64_t)>& waiting) {
  const Result<Run> run = reader.run(choice.name, choice.run);
  if (!run) return fail(run.error());
  const Result<RunState> state = run->state();
  if (!state) return fail(state.error());
  if (*state != RunState::kOpen) return {};
  Result<std::vector<int64_t>> steps = run->steps();
  if (!steps) return fail(steps.error());
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (range_goes_on(choice, *run, *steps) && std::chrono::steady_clock::now() < deadline) {
    const Result<int64_t> next =
        run->wait(steps->empty() ? INT64_MIN : steps->back() + 1, std::min(kQuiet, limit));
    if (!next && (next.error().code == Code::kTimeout || next.error().code == Code::kClosed)) break;
    if (!next) return fail(next.error());
    steps->push_back(*next);
    waiting(*next);
  }
  return {};
}

}  // namespace tp
