#include "operator/verify/history.hpp"

#include "operator/load/figures.hpp"

namespace tp::verify {
namespace {

using load::Answer;
using load::Attempt;

std::string describe_sender(const load::Workload& workload, const Attempt& attempt) {
  return fmt::format("{} {} {}", describe_step(workload, attempt.id.simulation, attempt.step),
                     workload.sender(), attempt.id.rank);
}

// What holds for any call, whether it sends a block, an ending or an earlier part.
void check_call(const load::Workload& workload, const Attempt& attempt, Findings& findings) {
  if (attempt.end - attempt.start > load::kAnswerLimit) {
    const auto what = fmt::format("{}: an answer took {:.3f} s", describe_sender(workload, attempt),
                                  load::seconds_in(attempt.end - attempt.start));
    findings.breach(Promise::kAnswered, what);
    findings.breach(Promise::kUnblocked, what);
  }
  if (attempt.answer == Answer::kError) {
    findings.breach(Promise::kAnswered, fmt::format("{}: a valid call failed: {}",
                                                    describe_sender(workload, attempt), attempt.reason));
  }
}

void check_answers(const load::Workload& workload, load::Attempts block, bool allow_in_doubt,
                   Findings& findings) {
  const auto breach = [&](Promise promise, const std::string& what) {
    findings.breach(promise, fmt::format("{}: {}", describe_sender(workload, block.front()), what));
  };
  const Attempt* saved = load::acknowledgement(block);
  bool in_doubt = false;
  for (const Attempt& attempt : block) {
    check_call(workload, attempt, findings);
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
  for (const Attempt& attempt : record.part_attempts) check_call(record.workload, attempt, findings);
  check_sightings(record, findings);
  check_stalls(record, expectations.max_stall_s, findings);
}

std::string describe_step(const load::Workload& workload, uint32_t simulation, StepIndex step) {
  return fmt::format("{} step {}", to_string(workload.run_of(simulation)), step);
}

}  // namespace tp::verify
