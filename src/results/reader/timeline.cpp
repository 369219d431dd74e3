#include "results/reader/timeline.hpp"

#include <ranges>
#include <set>

#include "common/format/layout.hpp"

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
    const Result<std::optional<int64_t>> first = past.run.first_step();
    if (!first) return fail(first.error());
    Tenure tenure{past.run, false, successor, first->value_or(INT64_MIN)};
    if (!tenure.is_superseded(tenure.first_step)) {
      const Result<bool> published = past.deleted ? true : has_published(past.run);
      if (!published) return fail(published.error());
      tenure.has_steps = *published;
    }
    if (tenure.has_steps) {
      const Result<int64_t> number = past.run.numbering().number_of(0);  // It may be published just now.
      if (!number) return fail(number.error());
      tenure.first_step = *number;
      tenure.has_steps = !tenure.is_superseded(*number);
      if (tenure.has_steps) successor = PastRun{past.run, past.deleted, *number};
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
    if (tenure.successor) {
      const Result<StepIndex> superseded = run.numbering().index_from(tenure.successor->first_step);
      if (!superseded) return fail(superseded.error());
      listed->resize(std::min<StepIndex>(listed->size(), *superseded));
    }
    Result<std::vector<int64_t>> steps = step_numbers(run, *listed);
    if (!steps) return fail(steps.error());
    if (!steps->empty()) parts.push_back({run, std::move(*steps)});
  }
  return parts;
}

Result<Run> source_of(std::span<const Tenure> tenures, int64_t step) {
  for (const Tenure& tenure : tenures) {
    if (tenure.has_steps && step >= tenure.first_step && !tenure.is_superseded(step)) return tenure.run;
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
      if ((*listed)[index] != StepState::kThere) continue;
      const Result<int64_t> step = tenure.run.numbering().number_of(index);
      if (!step && step.error().code != Code::kCorrupt) return fail(step.error());
      if (step && tenure.is_superseded(*step) && named.insert(*step).second) steps.push_back(*step);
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
      successor.first_step,
      successor.deleted ? ". The restart is deleted: if it was a mistake, repeat its `tidepool rm --all` "
                          "with `--restore-older`, which puts them back"
                        : "");
}

}  // namespace tp
