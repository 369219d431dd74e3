// How a writer's steps get their indexes.
#include "rank/client/outgoing_part.hpp"
#include "rank/writer/seat_steps.hpp"

namespace tp {

void SeatSteps::address(const StepAttempt& attempt, OutgoingBlock& part) {
  move_part(part, attempt.index);
  part.is_presumed_new = !attempt.is_resend;
  part.follows = attempt.number_before;
}

void SeatSteps::note_place(const SeatPlace& place) {
  if (place.next > known_.next) known_ = {place.next, place.last};
}

// Steps that have been counted already find out by themselves.
void SeatSteps::learn(const SeatPlace& place) {
  note_place(place);
  const auto is_new = [](const auto& item) { return !item.second->is_settled() && !item.second->is_resend; };
  if (known_.next > next_ && std::ranges::none_of(unsaved_, is_new))
    std::tie(next_, last_) = std::tie(known_.next, known_.last);
}

void SeatSteps::let_leave(const AttemptRef& attempt, bool is_only_part) {
  using enum StepAttempt::Footing;
  if (attempt->footing != kCounted) return;
  if (attempt->is_resend && attempt->number == known_.last) return bind(attempt, known_.next - 1);
  if (!attempt->is_resend && unbound_.empty() && basis_ && !basis_->is_settled())
    return bind(attempt, attempt->index);
  const bool is_behind_a_wait = !unbound_.empty() && unsaved_.at(*unbound_.rbegin())->footing == kAwaited;
  attempt->footing = is_only_part && !attempt->is_resend && !is_behind_a_wait ? kGuessed : kAwaited;
  unbound_.insert(attempt->serial);
}

void SeatSteps::bind(const AttemptRef& attempt, StepIndex index) {
  attempt->index = index;
  attempt->footing = StepAttempt::Footing::kBound;
  unbound_.erase(attempt->serial);
  if (!attempt->is_resend) basis_ = attempt;
  if (attempt->ending) address(*attempt, *attempt->ending);
  for (const Backlog::Ticket ticket : attempt->tickets)
    backlog_.move(ticket, index, std::bind_front(address, std::cref(*attempt)));
}

bool SeatSteps::note_miss(StepAttempt& attempt, const Result<SendReport>& answer) {
  if (answer || answer.error().code != Code::kConflict || !unbound_.contains(attempt.serial)) return false;
  attempt.has_missed = true;
  for (auto serial = unbound_.find(attempt.serial); serial != unbound_.end(); ++serial) {
    StepAttempt& later = *unsaved_.at(*serial);
    if (std::exchange(later.footing, StepAttempt::Footing::kAwaited) == StepAttempt::Footing::kAwaited) break;
    if (later.ending_ticket && backlog_.hold(*later.ending_ticket)) recalled_.insert(*later.ending_ticket);
  }
  return true;
}

std::optional<IndexQuestion> SeatSteps::take_question() {
  if (is_asking_ || unbound_.empty() || !recalled_.empty() || endings_under_way_ > 0) return std::nullopt;
  const StepAttempt& first = *unsaved_.at(*unbound_.begin());
  if (first.footing != StepAttempt::Footing::kAwaited) return std::nullopt;
  is_asking_ = true;
  return IndexQuestion{first.serial, first.index, first.number,
                       first.number > known_.last ? std::optional(known_) : std::nullopt};
}

std::vector<AttemptRef> SeatSteps::found(const IndexQuestion& question, const Result<SeatPlace>& place) {
  is_asking_ = false;
  if (!unbound_.contains(question.serial)) return {};
  const AttemptRef attempt = unsaved_.at(question.serial);
  if (!place && place.error().permanent()) give_up(attempt, place.error());
  if (!place) return {};
  note_place(*place);
  std::vector<AttemptRef> bound;
  attempt->is_resend |= attempt->number <= place->last;
  if (place->sought) {
    bind(bound.emplace_back(attempt), *place->sought);
  } else if (attempt->number <= place->last) {
    give_up(attempt,
            {Code::kConflict, fmt::format("another connection has ended {}, and no step {} before it",
                                          describe(*place->last), attempt->number)});
  }
  recount(bound);
  return bound;
}

// Follows the pool's word. A step that is not past the seat's last needs its own, unless its twin has had it.
void SeatSteps::recount(std::vector<AttemptRef>& bound) {
  using enum StepAttempt::Footing;
  std::tie(next_, last_) = std::tie(known_.next, known_.last);
  std::map<int64_t, StepIndex> indexes;  // By number.
  if (known_.last) indexes[*known_.last] = known_.next - 1;
  for (const auto& [serial, attempt] : unsaved_) {
    if (attempt->is_settled()) continue;
    if (attempt->footing != kBound) {
      attempt->is_resend = attempt->number <= last_;
      if (attempt->is_resend && !indexes.contains(attempt->number)) continue;
      attempt->index = attempt->is_resend ? indexes.at(attempt->number) : next_;
      attempt->number_before = last_;
      if (attempt->has_static_field && attempt->index > 0 && !attempt->is_resend) {
        give_up(attempt,
                {Code::kConflict,
                 describe(attempt->number) +
                     " has a static field, but another connection has ended the writer's first step"});
        continue;
      }
      if (attempt->footing != kCounted) bind(bound.emplace_back(attempt), attempt->index);
    }
    indexes[attempt->number] = attempt->index;
    if (attempt->state == StepAttempt::State::kQueued) pass(*attempt);
  }
}

}  // namespace tp
