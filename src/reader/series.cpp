#include "reader/series.hpp"

#include <ranges>
#include <set>

namespace tp {
namespace {

// With no step for this long, the pool has caught up.
constexpr std::chrono::milliseconds kQuiet{2000};

void keep_range(const SeriesChoice& choice, std::vector<TimelinePart>& parts) {
  for (TimelinePart& part : parts) {
    std::erase_if(part.steps, [&](int64_t step) { return step < choice.from || step > choice.to; });
  }
  std::erase_if(parts, [](const TimelinePart& part) { return part.steps.empty(); });
}

// Whether the run may yet publish a step of the range, after those that it has.
bool range_goes_on(const SeriesChoice& choice, const Run& run, const std::vector<int64_t>& published) {
  const Declaration& declaration = run.declaration();
  if (published.empty()) return declaration.first_step <= choice.to;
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
      const int64_t step = run.declaration().step_number(block.step);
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

// What each run but the newest leaves out of the timeline, before a later one takes over. `parts` is all of
// it.
Result<> note_gaps(SeriesChoice choice, const std::vector<Run>& runs, const std::vector<TimelinePart>& parts,
                   Series& series) {
  for (const Run& run : std::views::reverse(runs)) {
    const std::vector<int64_t> published = steps_of(run, parts);
    if (&run != &runs.back() && choice.from <= choice.to && range_goes_on(choice, run, published)) {
      const Result<> noted = run.state().and_then(
          [&](RunState state) { return note_later_steps(choice, run, state, published, series); });
      if (!noted) return noted;
    }
    if (published.empty()) continue;
    if (run.declaration().first_step <= choice.from) break;
    choice.to = std::min(choice.to, run.declaration().first_step - 1);
  }
  return {};
}

Result<std::vector<Run>> runs_for(const Reader& reader, const SeriesChoice& choice) {
  if (!choice.run) return reader.runs(choice.name);
  if (choice.timeline) return fail(Code::kInvalid, "ask for one run or for the timeline, not for both");
  return reader.run(choice.name, choice.run).map([](const Run& named) { return std::vector{named}; });
}

}  // namespace

Result<Series> read_series(const Reader& reader, const SeriesChoice& choice) {
  const Result<std::vector<Run>> runs = runs_for(reader, choice);
  if (!runs) return fail(runs.error());
  const Run& newest = runs->back();
  const Result<RunState> state = newest.state();
  if (!state) return fail(state.error());
  Result<std::vector<TimelinePart>> parts = reader.timeline(*runs);
  if (!parts) return fail(parts.error());
  const auto is_newest = [&](const TimelinePart& part) { return part.run.id() == newest.id(); };
  const std::vector<int64_t> published = steps_of(newest, *parts);
  Series series;
  if (const Result<> noted = choice.timeline ? note_gaps(choice, *runs, *parts, series) : Result<>(); !noted)
    return fail(noted.error());
  keep_range(choice, *parts);
  if (choice.timeline) {
    series.parts = std::move(*parts);
  } else {
    std::ranges::copy_if(*parts, std::back_inserter(series.parts), is_newest);
    std::erase_if(*parts, is_newest);
    note_earlier_runs(*parts, newest, series);
  }
  if (series.parts.empty()) series.parts.push_back({newest, {}});
  if (!range_goes_on(choice, newest, published)) return series;
  return note_later_steps(choice, newest, *state, published, series).map([&] { return series; });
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
