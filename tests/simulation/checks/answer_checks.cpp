#include "checks/answer_checks.hpp"

namespace tp::sim {

void AnswerChecks::on_answer(const Process& rank, Version& version, Duration called,
                             const Result<SendReport>& answer) {
  const std::string block = to_text(version.block);
  const bool was_paused = rank.paused_since(called);
  const Duration took = scheduler_.now() - called;
  scheduler_.require(was_paused || took <= 2s, "send_is_answered_in_two_seconds", "{} took {} ms", block,
                     to_ms(took));
  if (!answer) return error_is_true(version, answer.error());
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

void AnswerChecks::error_is_true(const Version& version, const Error& error) {
  scheduler_.trace("{} fails: {}", to_text(version.block), error.message);
  if (error.code != Code::kConflict) return on_open_failed(version.block.run, error);
  if (error.message.find("follows one that was refused") != std::string::npos)
    return scheduler_.count("step_followed_a_conflict");
  scheduler_.count("answer_conflict");
  scheduler_.require(history_.decision(version.block).value_or(version.digest) != version.digest,
                     "error_is_true", "{}: {}", to_text(version.block), error.message);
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
