#include "reader/timeline.hpp"

#include <ranges>
#include <set>

#include "format/layout.hpp"

namespace tp {
namespace {

// Deleted and lost steps count: they must not bring an abandoned run's steps back.
Result<bool> has_published(const Run& run) {
  const Result<Buffer> head = run.store().read(layout::manifest(run.id(), 0), 0, 1);
  if (head) return true;
  if (head.error().code != Code::kNotFound) return fail(head.error());
  return list_steps(run.store(), run.info()).map([](const auto& listed) { return !listed.empty(); });
}

}  // namespace

Result<std::vector<Tenure>> tenures_in(std::span<const PastRun> history) {
  std::vector<Tenure> tenures;
  std::optional<PastRun> successor;
  for (const PastRun& past : std::views::reverse(history)) {
    Tenure tenure{past.run, false, successor};
    if (!tenure.is_superseded(past.run.declaration().first_step)) {
      const Result<bool> published = past.deleted ? true : has_published(past.run);
      if (!published) return fail(published.error());
      tenure.has_steps = *published;
      if (*published) successor = past;
    }
    if (!past.deleted) tenures.push_back(std::move(tenure));
  }
  std::ranges::reverse(tenures);
  return tenures;
}

Result<std::vector<TimelinePart>> parts_of(std::span<const Tenure> tenures) {
  std::vector<TimelinePart> parts;
  for (const Tenure& tenure : tenures) {
    if (!tenure.has_steps) continue;
    const Run& run = tenure.run;
    Result<std::vector<StepState>> listed = list_steps(run.store(), run.info());
    if (!listed) return fail(listed.error());
    while (!listed->empty() && tenure.is_superseded(run.declaration().step_number(listed->size() - 1)))
      listed->pop_back();
    Result<std::vector<int64_t>> steps = step_numbers(run.declaration(), *listed);
    if (!steps) return fail(steps.error());
    if (!steps->empty()) parts.push_back({run, std::move(*steps)});
  }
  return parts;
}

Result<Run> source_of(std::span<const Tenure> tenures, int64_t step) {
  for (const Tenure& tenure : tenures) {
    if (tenure.has_steps && step >= tenure.run.declaration().first_step && !tenure.is_superseded(step))
      return tenure.run;
  }
  return fail(Code::kNotFound, "step {} is not in the timeline of '{}'", step, tenures.front().run.id().name);
}

Result<std::vector<SupersededSteps>> superseded_in(std::span<const Tenure> tenures,
                                                   std::span<const TimelinePart> parts) {
  std::set<int64_t> named;
  for (const TimelinePart& part : parts) named.insert(part.steps.begin(), part.steps.end());
  std::vector<SupersededSteps> found;
  for (const Tenure& tenure : std::views::reverse(tenures)) {
    if (!tenure.successor) continue;
    const Result<std::vector<StepState>> listed = list_steps(tenure.run.store(), tenure.run.info());
    // Damage to steps that the timeline does not take must not keep it from opening.
    if (!listed && listed.error().code == Code::kCorrupt) continue;
    if (!listed) return fail(listed.error());
    std::vector<int64_t> steps;
    for (StepIndex index = 0; index < listed->size(); ++index) {
      const int64_t step = tenure.run.declaration().step_number(index);
      if ((*listed)[index] == StepState::kThere && tenure.is_superseded(step) && named.insert(step).second)
        steps.push_back(step);
    }
    if (!steps.empty()) found.push_back({tenure.run, *tenure.successor, std::move(steps)});
  }
  std::ranges::reverse(found);
  return found;
}

std::string to_string(const SupersededSteps& superseded) {
  const auto& [run, successor, steps] = superseded;
  return fmt::format(
      "{} steps of {}, from {} to {}, are left out of the timeline, since run '{}' went back to step {}. To "
      "get them, name their run: `export --run`, or `run=` in xarray{}",
      steps.size(), to_string(run.id()), steps.front(), steps.back(), successor.run.id().run,
      successor.run.declaration().first_step,
      successor.deleted ? ". The restart is deleted: if it was a mistake, repeat its `tidepool rm --all` "
                          "with `--restore-older`, which puts them back"
                        : "");
}

}  // namespace tp
