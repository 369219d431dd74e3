#include "client/effort.hpp"

namespace tp {
namespace {

constexpr size_t kMostRemembered = 4;

}  // namespace

PendingOffer::PendingOffer(Rank& rank, Address helper, const Offer& request, Buffers values,
                           Duration patience)
    : lease(rank, std::move(helper)),
      asked(rank.loop.now()),
      hold(request.hold_ms * 1ms),
      beat(request.beat_ms * 1ms),
      encode(request.encoded),
      has_values(!values.empty()),
      events(rank.loop) {
  rank.rpc.call(lease.link(), request,
                {.patience = beat + patience, .payload = std::move(values), .on_progress = events.sink()},
                events.sink());
}

void Effort::turn_to(Address next) {
  helper = std::move(next);
  due.reset();
  starts_over = false;
  inquiry.reset();
}

void Effort::leave_helper(Rank& rank) {
  rank.shun(helper);
  turn_to({});
}

void Effort::note_hold_up(Rank& rank) {
  keep_off_helper(rank);
  if (!met_again() && ++hold_ups >= 2 && rank.tempo.in_crowd())
    resume = rank.loop.now() + rank.retreat(hold_ups - 2);
}

void Effort::note_budget_used(Rank& rank) {
  if (starts_over) return keep_off_helper(rank);
  if (!met_again()) ++slow_helpers;
  note_hold_up(rank);
}

// A wait can outlast the rank's memory of the helpers before, and the next wait would be longer still.
void Effort::keep_off_helper(Rank& rank) {
  if (!met_again()) rank.tempo.note_hold_up(rank.loop.now(), helper);
  if (held_up_by.size() == kMostRemembered) held_up_by.erase(held_up_by.begin());
  for (const Address& earlier : held_up_by) rank.shun(earlier);
  if (met_again()) held_up_by.pop_back();
  held_up_by.push_back(helper);
}

void Effort::take_new_turn(Duration delay) {
  if (delay == 0ms) return;
  resume = std::max(resume, began + delay);
  turn_to(helper);
}

void Effort::begin_budget(Rank& rank, Duration budget) {
  const Instant now = rank.loop.now();
  due = now + budget;
  if (held_up_by.size() == 1 && held_up_by.front() != helper)
    inquiry =
        std::make_unique<Inquiry>(rank, IsOneFault{held_up_by.front(), helper}, rank.tempo.is_calm(now));
}

}  // namespace tp
