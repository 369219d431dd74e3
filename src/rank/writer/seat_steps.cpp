#include "rank/writer/seat_steps.hpp"

namespace tp {
namespace {

using AttemptState = StepAttempt::State;
using Footing = StepAttempt::Footing;

}  // namespace

std::string SeatSteps::describe(int64_t number) const {
  return fmt::format("step {} of writer {} of {}", number, seat_, to_string(declaration_.id));
}

const StepAttempt* SeatSteps::find_queued(int64_t number) const {
  const auto found = std::find_if(unsaved_.rbegin(), unsaved_.rend(), [&](const auto& item) {
    return item.second->state == AttemptState::kQueued && item.second->number == number;
  });
  return found == unsaved_.rend() ? nullptr : found->second.get();
}

bool SeatSteps::must_look_up(int64_t number) const {
  return number <= last_ && number != known_.last && find_queued(number) == nullptr;
}

Error SeatSteps::still_in_hand() const {
  return {Code::kInvalid,
          describe(in_hand_->number) + (in_hand_->state == AttemptState::kOpen
                                            ? " is still open: end it or abandon it first"
                                            : " is not saved yet: end it again or abandon it first")};
}

Result<AttemptRef> SeatSteps::begin(int64_t number, std::optional<StepIndex> found) {
  if (in_hand_ && in_hand_->number != number) return fail(still_in_hand());
  if (in_hand_) abandon(in_hand_->serial, "it was begun again");
  if (!found && number == known_.last) found = known_.next - 1;
  const StepAttempt* const twin = found || number > last_ ? nullptr : find_queued(number);
  if (!found && number <= last_ && twin == nullptr) {
    return fail(Code::kInvalid,
                "step numbers must rise, but {} is ended, and the run has no step {} before it",
                describe(*last_), number);
  }
  const bool is_bound = found || (twin != nullptr && twin->footing == Footing::kBound);
  const StepIndex index = found.value_or(twin == nullptr ? next_ : twin->index);
  in_hand_ =
      std::make_shared<StepAttempt>(StepAttempt{.serial = ++serials_,
                                                .number = number,
                                                .index = index,
                                                .is_resend = found || twin != nullptr,
                                                .number_before = last_,
                                                .footing = is_bound ? Footing::kBound : Footing::kCounted,
                                                .catalog = std::make_shared<StepCatalog>(marks_, index)});
  return unsaved_[serials_] = in_hand_;
}

Result<AttemptRef> SeatSteps::find(uint64_t serial) const {
  if (serial == 0 || serial > serials_) return fail(Code::kInvalid, "the step has not been begun");
  const auto found = unsaved_.find(serial);
  if (found == unsaved_.end()) return nullptr;
  if (found->second->state == AttemptState::kFailed) return fail(found->second->failure);
  return found->second;
}

Result<AttemptRef> SeatSteps::find_open(uint64_t serial) const {
  Result<AttemptRef> attempt = find(serial);
  if (!attempt || (*attempt && (*attempt)->state == AttemptState::kOpen)) return attempt;
  return fail(Code::kInvalid, "the step has been ended, and takes nothing more");
}

Backlog::Ticket SeatSteps::add_to_backlog(const AttemptRef& attempt, Slot slot, size_t bytes, pid_t thread) {
  const Backlog::Ticket ticket =
      backlog_.add_part({.step = attempt->number, .key = {attempt->index, slot}}, bytes, thread);
  if (!attempt->may_leave()) backlog_.hold(ticket);
  attempt->tickets.insert(ticket);
  by_ticket_[ticket] = attempt;
  return ticket;
}

PartJob SeatSteps::cut_part(const AttemptRef& attempt, pid_t thread) {
  PartJob job{attempt, attempt->catalog, attempt->cutter.cut()};
  let_leave(attempt, false);
  job.ticket = add_to_backlog(attempt, part_slot(seat_, job.raw.n), job.raw.held_bytes, thread);
  return job;
}

Result<PartJob> SeatSteps::cut_ending(const AttemptRef& attempt) {
  if (attempt->unfinished_calls > 0)
    return fail(Code::kInvalid, "{} cannot end while a put to it is under way", describe(attempt->number));
  attempt->state = AttemptState::kHeld;
  let_leave(attempt, !are_sent_apart(attempt->catalog->attributes()));
  attempt->marks = attempt->catalog->given_marks();
  attempt->raw_ending_bytes = attempt->cutter.held_bytes() + attempt->catalog->attribute_bytes();
  if (!attempt->cutter.has_values()) unasked_bytes_ += SlabCache::capacity_for(attempt->raw_ending_bytes);
  return PartJob{attempt, std::move(attempt->catalog), attempt->cutter.cut()};
}

std::optional<PartJob> SeatSteps::cut_attributes(const PartJob& ending, pid_t thread) {
  const uint32_t n = ending.raw.n;
  if (n + 1 >= kMaxPartsOfASeat || !are_sent_apart(ending.catalog->attributes())) return std::nullopt;
  const Backlog::Ticket ticket =
      add_to_backlog(ending.attempt, part_slot(seat_, n), ending.catalog->attribute_bytes(), thread);
  return PartJob{ending.attempt, ending.catalog, {.n = n}, ticket, true};
}

void SeatSteps::queue(const AttemptRef& attempt, pid_t thread) {
  attempt->ending_ticket = add_to_backlog(attempt, seat_, attempt->raw_ending_bytes, thread);
  attempt->state = AttemptState::kQueued;
  if (attempt->ending) backlog_.prepared(*attempt->ending_ticket, *std::exchange(attempt->ending, {}));
  pass(*attempt);
}

void SeatSteps::pass(const StepAttempt& attempt) {
  marks_.note(attempt.index, attempt.marks);
  if (attempt.index == next_ && !attempt.is_resend) {
    ++next_;
    last_ = attempt.number;
  }
  if (in_hand_.get() == &attempt) in_hand_.reset();
}

void SeatSteps::built(const PartJob& job, Result<OutgoingBlock> part) {
  StepAttempt& attempt = *job.attempt;
  if (attempt.is_settled()) return;
  const std::optional<Backlog::Ticket> ticket = job.ticket ? job.ticket : attempt.ending_ticket;
  if (part) address(attempt, *part);
  if (ticket) backlog_.prepared(*ticket, part);
  if (!part) return give_up(job.attempt, part.error());
  if (job.is_of_attributes) attempt.part_of_attributes = part->digest;
  if (job.ticket && !job.is_of_attributes) attempt.digests.push_back(part->digest);
  if (!ticket) attempt.ending = std::move(*part);
}

Result<SendReport> SeatSteps::review(Backlog::Ticket ticket, Result<SendReport> answer) {
  if (by_ticket_.contains(ticket) && note_miss(*by_ticket_.at(ticket), answer))
    answer = SendReport{Outcome::kInDoubt, "another connection has taken its writer further"};
  recalled_.erase(ticket);
  return answer;
}

void SeatSteps::answered(Backlog::Ticket ticket, const Result<SendReport>& answer) {
  if (answer && answer->outcome != Outcome::kSaved) return;
  const auto entry = by_ticket_.extract(ticket);
  if (!entry) return;
  const AttemptRef& attempt = entry.mapped();
  attempt->tickets.erase(ticket);
  if (!answer) return give_up(attempt, answer.error());
  if (ticket == attempt->ending_ticket) save(attempt);
}

void SeatSteps::begin_ending(StepAttempt& attempt) {
  ++attempt.doubts;
  ++endings_under_way_;
}

std::optional<Result<SendReport>> SeatSteps::ended(const AttemptRef& attempt, Result<SendReport> answer) {
  --endings_under_way_;
  if (attempt->state != AttemptState::kHeld) return answer;
  const bool has_missed = note_miss(*attempt, answer);
  if (has_missed || (answer && answer->outcome == Outcome::kBusy)) --attempt->doubts;
  if (has_missed) return std::nullopt;
  if (!answer) give_up(attempt, answer.error());
  if (answer && answer->outcome == Outcome::kSaved) save(attempt);
  return answer;
}

SendReport SeatSteps::tell(const StepAttempt& attempt, SendReport report) {
  if (report.outcome == Outcome::kBusy && attempt.number <= doubted_) report.outcome = Outcome::kInDoubt;
  if (report.outcome == Outcome::kInDoubt && attempt.number > doubted_) doubted_ = attempt.number;
  return report;
}

void SeatSteps::save(const AttemptRef& attempt) {
  attempt->state = AttemptState::kSaved;
  pass(*attempt);
  unsaved_.erase(attempt->serial);
  unbound_.erase(attempt->serial);
  note_place({attempt->index + 1, attempt->number});
  while (!unbound_.empty()) {
    const AttemptRef twin = unsaved_.at(*unbound_.begin());
    if (twin->number != attempt->number || !twin->is_resend) break;
    bind(twin, attempt->index);
  }
}

// A seat's steps have no gaps, so those that were to follow a new one fail with it.
void SeatSteps::give_up(const AttemptRef& attempt, const Error& why) {
  const bool was_counted = attempt->state == AttemptState::kQueued && !attempt->is_resend;
  drop(*attempt, why);
  if (!was_counted) return;
  const Error follows{why.code, fmt::format("{} has failed: {}", describe(attempt->number), why.message)};
  for (const auto& [serial, later] : unsaved_) {
    if (!later->is_settled() && later->index >= attempt->index) drop(*later, follows);
  }
  marks_.forget_from(attempt->index);
  next_ = attempt->index;
  last_ = attempt->number_before;
}

void SeatSteps::drop(StepAttempt& attempt, const Error& why) {
  for (const Backlog::Ticket ticket : std::exchange(attempt.tickets, {})) {
    backlog_.withdraw(ticket, ticket == attempt.ending_ticket ? std::optional(why) : std::nullopt);
    by_ticket_.erase(ticket);
  }
  unbound_.erase(attempt.serial);
  attempt.state = AttemptState::kFailed;
  attempt.failure = why;
  attempt.catalog.reset();
  attempt.cutter = {};
  attempt.ending.reset();
  if (in_hand_.get() == &attempt) in_hand_.reset();
}

void SeatSteps::abandon(uint64_t serial, std::string_view why) {
  const AttemptRef attempt = in_hand_;
  if (!attempt || attempt->serial != serial) return;
  if (attempt->doubts > 0) return queue(attempt, 0);
  drop(*attempt, {Code::kInvalid, fmt::format("{} was abandoned{}{}", describe(attempt->number),
                                              why.empty() ? "" : ", because ", why)});
}

Result<> SeatSteps::take_unended() {
  if (!in_hand_) return {};
  const std::string step = describe(in_hand_->number);
  const char* const fate =
      in_hand_->state == AttemptState::kOpen ? "was begun but never ended, so it is not saved"
      : in_hand_->doubts > 0
          ? "may not be saved: `end` left it in doubt, and it was neither ended again nor submitted"
          : "is not saved: `end` did not save it, and it was neither ended again nor submitted";
  abandon(in_hand_->serial, "its connection was closed");
  return fail(Code::kInvalid, "{} {}", step, fate);
}

Result<StepIndex> SeatSteps::index_of_last(int64_t number) const {
  if (in_hand_) return fail(still_in_hand());
  if (number == last_) return next_ - 1;
  return fail(Code::kInvalid, "{} cannot end with step {}, since writer {} has ended {}",
              to_string(declaration_.id), number, seat_,
              last_ ? fmt::format("step {} last", *last_) : "no step");
}

}  // namespace tp
