#include "rank/writer/seat_steps.hpp"

#include "rank/client/outgoing_part.hpp"

namespace tp {
namespace {

using AttemptState = StepAttempt::State;

void address(const StepAttempt& attempt, OutgoingBlock& part) {
  move_part(part, attempt.index);
  part.is_presumed_new = !attempt.is_resend;
  part.follows = attempt.number_before;
}

}  // namespace

std::string SeatSteps::describe(int64_t number) const {
  return fmt::format("step {} of writer {} of {}", number, seat_, to_string(declaration_.id));
}

void SeatSteps::learn(const SeatPlace& place) {
  if (in_hand_) return;
  is_overtaken_ = false;
  // Such a step has yet to move, and later ones must stay behind it.
  const auto is_new = [&](const auto& item) {
    return item.second->state == AttemptState::kQueued && item.second->number > place.last;
  };
  if (place.next <= next_ || std::ranges::any_of(unsaved_, is_new)) return;
  for (const auto& [serial, attempt] : unsaved_) attempt->is_passed = true;
  next_ = place.next;
  last_ = place.last;
}

bool SeatSteps::catch_up(const SeatPlace& place) {
  const auto first = std::ranges::find_if(
      unsaved_, [](const auto& item) { return !item.second->is_settled() && !item.second->is_resend; });
  return first != unsaved_.end() && first->second->number > place.last && move_on(*first->second, place);
}

bool SeatSteps::pass_resends(const SeatPlace& place) {
  if (is_overtaken_ || place.next <= next_ || last_ > place.last) return false;
  const auto is_presumed_new = [](const auto& item) {
    return item.second->state == AttemptState::kQueued && !item.second->is_resend;
  };
  if (std::ranges::none_of(unsaved_, is_presumed_new)) return false;
  learn(place);
  return next_ == place.next;
}

std::optional<StepIndex> SeatSteps::recall(int64_t number) const {
  if (number > last_) return next_;
  if (number == last_) return next_ - 1;
  for (const auto& [serial, attempt] : unsaved_) {
    if (attempt->state == AttemptState::kQueued && attempt->number == number) return attempt->index;
  }
  return std::nullopt;
}

bool SeatSteps::must_look_up(int64_t number) const { return is_overtaken_ || !recall(number); }

Error SeatSteps::still_in_hand() const {
  return {Code::kInvalid,
          describe(in_hand_->number) + (in_hand_->state == AttemptState::kOpen
                                            ? " is still open: end it or abandon it first"
                                            : " is not saved yet: end it again or abandon it first")};
}

Result<AttemptRef> SeatSteps::begin(int64_t number, std::optional<StepIndex> found) {
  if (in_hand_ && in_hand_->number != number) return fail(still_in_hand());
  if (in_hand_) {
    found = in_hand_->index;
    abandon(in_hand_->serial, "it was begun again");
  }
  if (!found) found = recall(number);
  if (!found) {
    return fail(Code::kInvalid,
                "step numbers must rise, but {} is ended, and the run has no step {} before it",
                describe(*last_), number);
  }
  in_hand_ =
      std::make_shared<StepAttempt>(StepAttempt{.serial = ++serials_,
                                                .number = number,
                                                .index = *found,
                                                .is_resend = *found < next_ || number <= last_,
                                                .number_before = last_,
                                                .catalog = std::make_shared<StepCatalog>(marks_, *found)});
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
  attempt->tickets.insert(ticket);
  by_ticket_[ticket] = attempt;
  return ticket;
}

PartJob SeatSteps::cut_part(const AttemptRef& attempt, pid_t thread) {
  PartJob job{attempt, attempt->catalog, attempt->cutter.cut()};
  attempt->is_pinned = true;
  job.ticket = add_to_backlog(attempt, part_slot(seat_, job.raw.n), job.raw.held_bytes, thread);
  return job;
}

Result<PartJob> SeatSteps::cut_ending(const AttemptRef& attempt) {
  if (attempt->unfinished_calls > 0)
    return fail(Code::kInvalid, "{} cannot end while a put to it is under way", describe(attempt->number));
  attempt->state = AttemptState::kHeld;
  attempt->marks = attempt->catalog->given_marks();
  attempt->raw_ending_bytes = attempt->cutter.held_bytes() + attempt->catalog->attribute_bytes();
  if (!attempt->cutter.has_values()) unasked_bytes_ += SlabCache::capacity_for(attempt->raw_ending_bytes);
  return PartJob{attempt, std::move(attempt->catalog), attempt->cutter.cut()};
}

std::optional<PartJob> SeatSteps::cut_attributes(const PartJob& ending, pid_t thread) {
  const uint32_t n = ending.raw.n;
  if (n + 1 >= kMaxPartsOfASeat || !are_sent_apart(ending.catalog->attributes())) return std::nullopt;
  ending.attempt->is_pinned = true;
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

Result<SendReport> SeatSteps::review(Backlog::Ticket ticket, StepIndex sent_as, Result<SendReport> answer) {
  if (!by_ticket_.contains(ticket)) return answer;
  return review(*by_ticket_.at(ticket), sent_as, std::move(answer));
}

Result<SendReport> SeatSteps::review(const StepAttempt& attempt, StepIndex sent_as,
                                     Result<SendReport> answer) {
  if (sent_as == attempt.index) {
    if (!answer || !answer->place || attempt.is_settled()) return answer;
    const bool is_first = std::ranges::none_of(unsaved_, [&](const auto& item) {
      return !item.second->is_settled() && !item.second->is_resend && item.first < attempt.serial;
    });
    if (is_first && !move_on(attempt, *answer->place)) return fail(Error{Code::kConflict, answer->reason});
  }
  return SendReport{attempt.doubts > 1 ? Outcome::kInDoubt : Outcome::kBusy,
                    "another connection has taken its writer further"};
}

bool SeatSteps::move_on(const StepAttempt& first, const SeatPlace& place) {
  std::vector<StepAttempt*> row;
  for (auto item = unsaved_.find(first.serial); item != unsaved_.end(); ++item) {
    StepAttempt& attempt = *item->second;
    if (attempt.is_settled()) continue;
    if (attempt.is_pinned || attempt.is_resend || attempt.index != first.index + row.size()) return false;
    row.push_back(&attempt);
  }
  if (place.next <= first.index || next_ + (in_hand_ ? 1 : 0) != first.index + row.size()) return false;
  std::tie(next_, last_) = std::tie(place.next, place.last);
  for (StepAttempt* attempt : row) {
    attempt->index = next_;
    attempt->number_before = last_;
    if (attempt->ending) address(*attempt, *attempt->ending);
    if (!attempt->ending_ticket) continue;
    backlog_.move(*attempt->ending_ticket, attempt->index, std::bind_front(address, std::cref(*attempt)));
    pass(*attempt);
  }
  return true;
}

void SeatSteps::answered(Backlog::Ticket ticket, const Result<SendReport>& answer) {
  if (answer && answer->outcome != Outcome::kSaved) return;
  const auto entry = by_ticket_.extract(ticket);
  if (!entry) return;
  const AttemptRef& attempt = entry.mapped();
  attempt->tickets.erase(ticket);
  if (!answer) return give_up(attempt, answer.error());
  if (ticket == attempt->ending_ticket) save(attempt, *answer);
}

void SeatSteps::ended(const AttemptRef& attempt, const Result<SendReport>& answer) {
  if (attempt->state != AttemptState::kHeld) return;
  if (!answer) return give_up(attempt, answer.error());
  if (answer->outcome == Outcome::kSaved) save(attempt, *answer);
  if (answer->outcome == Outcome::kBusy) --attempt->doubts;
}

void SeatSteps::save(const AttemptRef& attempt, const SendReport& report) {
  is_overtaken_ |= report.is_elsewhere;
  attempt->state = AttemptState::kSaved;
  pass(*attempt);
  unsaved_.erase(attempt->serial);
}

// A seat's steps have no gaps, so those that were to follow a new one fail with it.
void SeatSteps::give_up(const AttemptRef& attempt, const Error& why) {
  const bool was_counted =
      attempt->state == AttemptState::kQueued && !attempt->is_resend && !attempt->is_passed;
  is_overtaken_ |= why.code == Code::kConflict && !attempt->is_resend;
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
