#include "checks/answer_checks.hpp"

namespace tp::sim {

void AnswerChecks::on_answer(const Process& rank, Version& version, Duration called,
                             const Result<SendReport>& answer) {
  const std::string block = to_text(version.block);
  const bool was_paused = rank.paused_since(called);
  const Duration took = scheduler_.now() - called;
  slowest_answer = std::max(slowest_answer, took);
  scheduler_.require(was_paused || allows_lateness || took <= 2s, "send_is_answered_in_two_seconds",
                     "{} took {} ms", block, to_ms(took));
  if (!answer) return error_is_true(rank, version, called, answer.error());
  const char* outcome = std::array{"saved", "busy", "in_doubt"}.at(static_cast<size_t>(answer->outcome));
  scheduler_.trace("{} hears {} for {} {}", rank.site.name, outcome, block, answer->reason);
  scheduler_.count(fmt::format("answer_{}", outcome));
  if (history_.is_earlier_part(version.block)) {
    version.saved |=
        answer->outcome == Outcome::kSaved && !history_.runs.at(version.block.run).entry.closed();
    return data_.saved_block_is_durable(version);
  }
  const bool is_decided = history_.decision(version.block) == version.digest;
  switch (answer->outcome) {
    case Outcome::kSaved:
      version.saved = true;
      on_seat_found(rank, {version.block.run, version.block.step + 1, version.block.slot});
      scheduler_.require(is_decided, "saved_block_has_a_quorum", "{} has none", block);
      for (const Label part : version.earlier) {
        history_.versions[part].saved = true;
        data_.saved_block_is_durable(history_.versions[part]);
      }
      return data_.saved_block_is_durable(version);
    case Outcome::kBusy:  // A rank cannot know of another's commit.
      scheduler_.require(!is_decided || version.senders.size() > 1, "refused_block_is_not_saved",
                         "{} is decided, and its rank hears BUSY", block);
      return;
    case Outcome::kInDoubt:
      version.in_doubt = true;
      scheduler_.require(!has_met_one_fault(version.block) || was_paused || allows_doubt,
                         "one_fault_leaves_no_doubt", "{}: {}", block, answer->reason);
  }
}

void AnswerChecks::on_seat_found(const Process& rank, const BlockName& next) {
  const auto seat = conflicts_.find({&rank, next.run, next.slot});
  if (seat == conflicts_.end()) return;
  for (auto& [step, stood_until] : seat->second) {
    if (step < next.step) stood_until = std::min(stood_until, scheduler_.now());
  }
}

void AnswerChecks::error_is_true(const Process& rank, const Version& version, Duration called,
                                 const Error& error) {
  scheduler_.trace("{} fails: {}", to_text(version.block), error.message);
  const bool is_conflict = error.code == Code::kConflict;
  if (!is_conflict && error.code != Code::kCorrupt) return on_open_failed(version.block.run, error);
  const auto is_lost = [this](Label part) { return history_.versions[part].doomed; };
  const BlockName& block = version.block;
  std::map<StepIndex, Duration>& conflicts = conflicts_[{&rank, block.run, block.slot}];
  if (is_conflict ? history_.decision(block).value_or(version.digest) != version.digest
                  : std::ranges::any_of(version.earlier, is_lost)) {
    conflicts[block.step] = Duration::max();
    return scheduler_.count(is_conflict ? "answer_conflict" : "answer_parts_lost");
  }
  // A seat's steps have no gap, so one may fail with an earlier one whose conflict still stood when it was
  // sent.
  scheduler_.count("step_followed_a_conflict");
  const auto stood = [&](const auto& conflict) {
    return conflict.first < block.step && conflict.second > called;
  };
  scheduler_.require(
      history_.runs.at(block.run).declaration.writers > 0 && std::ranges::any_of(conflicts, stood),
      "error_is_true", "{}: {}", to_text(block), error.message);
}

void AnswerChecks::on_open_failed(const RunId& run, const Error& error) {
  scheduler_.count("answer_closed");
  scheduler_.require(error.code == Code::kClosed && history_.runs.at(run).entry.closed(), "error_is_true",
                     "{}: {}", to_string(run), error.message);
}

void AnswerChecks::stall_is_under_two_seconds(const Process& rank, const BlockName& block, Duration due) {
  if (!has_met_one_fault(block) || rank.paused_since(due)) return;
  const Duration waited = scheduler_.now() - due;
  stalls[block.run] = std::max(stalls[block.run], waited);
  const Duration stall = waited - usual_stalls[block.run];
  longest_stall_ = std::max(longest_stall_, stall);
  scheduler_.require(stall <= most_stall, "stall_is_under_two_seconds", "{} has waited {} ms with {}",
                     rank.site.name, to_ms(waited), to_text(block));
}

}  // namespace tp::sim
