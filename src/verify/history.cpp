#include "verify/history.hpp"

#include "load/figures.hpp"

namespace tp::verify {
namespace {

using load::Answer;
using load::Attempt;

void check_answers(const load::Workload& workload, load::Attempts block, bool allow_in_doubt,
                   Findings& findings) {
  const auto breach = [&](Promise promise, const std::string& what) {
    const Attempt& first = block.front();
    findings.breach(promise,
                    fmt::format("{} block {}: {}", describe_step(workload, first.id.simulation, first.step),
                                first.id.rank, what));
  };
  const Attempt* saved = load::acknowledgement(block);
  bool in_doubt = false;
  for (const Attempt& attempt : block) {
    if (attempt.end - attempt.start > load::kAnswerLimit) {
      const auto what = fmt::format("an answer took {:.3f} s", load::seconds_in(attempt.end - attempt.start));
      breach(Promise::kAnswered, what);
      breach(Promise::kUnblocked, what);
    }
    if (attempt.answer == Answer::kError)
      breach(Promise::kAnswered, "a valid block failed: " + attempt.reason);
    if (attempt.answer == Answer::kInDoubt && !allow_in_doubt) {
      breach(Promise::kAnswered, "it was left in doubt: " + attempt.reason);
    }
    if (attempt.answer == Answer::kBusy && in_doubt) {
      breach(Promise::kAnswered, "it was refused while an earlier attempt was in doubt");
    }
    if (attempt.answer == Answer::kSaved && attempt.digest != saved->digest) {
      breach(Promise::kSaved, "it was acknowledged twice, with different bytes");
    }
    in_doubt = attempt.answer == Answer::kInDoubt;
  }
}

void check_sightings(const load::LoadRecord& record, Findings& findings) {
  std::vector<StepIndex> seen(record.workload.simulations);
  for (const load::Sighting& sighting : record.sightings) {
    if (sighting.step > seen[sighting.simulation]++) {
      findings.breach(Promise::kOrdered, describe_step(record.workload, sighting.simulation, sighting.step) +
                                             " became visible before an earlier step");
    }
  }
}

void check_stalls(const load::LoadRecord& record, std::optional<double> max_stall_s, Findings& findings) {
  for (const load::StepFigures& step : load::step_figures(record)) {
    if (!max_stall_s && step.stall > load::kAnswerLimit) ++findings.unjudged_stalls;
    if (!max_stall_s || load::seconds_in(step.stall) <= *max_stall_s) continue;
    findings.breach(
        Promise::kUnblocked,
        fmt::format("{} stalled for {:.3f} s", describe_step(record.workload, step.simulation, step.step),
                    load::seconds_in(step.stall)));
  }
}

}  // namespace

void check_history(const load::LoadRecord& record, const Expectations& expectations, Findings& findings) {
  for (const load::Attempts block : load::by_block(record.attempts)) {
    check_answers(record.workload, block, expectations.allow_in_doubt, findings);
  }
  check_sightings(record, findings);
  check_stalls(record, expectations.max_stall_s, findings);
}

std::string describe_step(const load::Workload& workload, uint32_t simulation, StepIndex step) {
  return fmt::format("{} step {}", to_string(workload.run_of(simulation)), step);
}

}  // namespace tp::verify
