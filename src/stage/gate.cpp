#include "stage/gate.hpp"

namespace tp {

void Gate::enter(Request request) {
  received(0);
  const uint64_t id = ++last_id_;
  const Duration hold = request.hold;
  const OfferQueue::Entry entry{request.step, loop_.now() - request.waited, id, request.bytes,
                                request.machine};
  if (queue_.empty()) queued_since_ = loop_.now();
  queue_.add(request.run, request.step_bytes, entry, loop_.now());
  by_link_.emplace(request.link, id);
  waiting_.emplace(id, Waiting{std::move(request), entry, loop_.now() + hold});
  pump();
  const auto still = waiting_.find(id);
  if (still == waiting_.end()) return;
  if (hold <= 0ms) return turn_away(id);
  wait_on(still->second, 0ms);
}

void Gate::wait_on(Waiting& waiting, Duration pause) {
  const Duration beat = waiting.request.beat;
  Instant due = waiting.until;
  if (beat > 0ms) {  // A little early, so that one waking serves many offers.
    const Instant latest = loop_.now() + beat + pause;
    due = std::min(due, latest - latest.time_since_epoch() % (beat / 3));
  }
  waiting.timer = loop_.at(due, [this, &waiting] { remind(waiting); });
}

// A rank loses nothing by learning late that this helper has stopped, as long as that is well before its
// turn, and the others are busy. The estimate of its turn is trusted for twice as long as it has waited so
// far.
void Gate::remind(Waiting& waiting) {
  const Request& request = waiting.request;
  const Duration trusted =
      std::min(2 * (loop_.now() - waiting.entry.since), peers.longest_pause(loop_.now()));
  const Duration pause =
      std::max<Duration>(std::min(expected_wait(request) / 2 - request.beat, trusted), 0ms);
  const bool stays = loop_.now() < waiting.until && request.keeps_waiting(pause);
  stays ? wait_on(waiting, pause) : turn_away(waiting.entry.id);
}

Duration Gate::expected_wait(const Request& request) {
  received(0);
  return window_.time_for(queue_.bytes_ahead(request.run));
}

void Gate::received(uint64_t bytes) {
  window_.measure(loop_.now(), window_.grants() > 0 || !waiting_.empty(), bytes);
}

void Gate::release(const Permit& permit) {
  const Duration took = loop_.now() - permit.given;
  end_permit(permit, senders_.close(permit.machine, permit.bytes, took, pool_size_()));
}

void Gate::take_back(const Permit& permit) {
  const Duration took = loop_.now() - permit.given;
  end_permit(permit, senders_.yield(permit.machine, permit.bytes, took, pool_size_(), loop_.random()));
}

void Gate::end_permit(const Permit& permit, Duration rest) {
  received(0);
  window_.close(permit.bytes);
  if (rest > 0ms) {
    senders_.set_resting(permit.machine, true);
    loop_.at(loop_.now() + rest, [this, machine = permit.machine] {
      senders_.set_resting(machine, false);
      pump();
    });
  }
  pump();
}

void Gate::pump() {
  const auto ready = [this](const OfferQueue::Entry& entry) {
    return senders_.has_room(entry.machine, entry.bytes);
  };
  while (!blocked_() && !queue_.empty()) {
    const OfferQueue::Entry* next = queue_.first(ready);
    if (next == nullptr || !window_.has_room(next->bytes)) return;
    const uint64_t id = next->id;
    const Permit permit{next->machine, next->bytes, loop_.now()};
    queue_.charge(waiting_.at(id).request.run, static_cast<double>(permit.bytes * pool_size_()),
                  permit.given);
    window_.open(permit.bytes);
    senders_.open(permit.machine, permit.bytes);
    moved_ = permit.given;
    leave(id).grant(permit);
  }
}

Gate::Request Gate::leave(uint64_t id) {
  Waiting waiting = std::move(waiting_.extract(id).mapped());
  if (waiting.timer != 0) loop_.cancel(waiting.timer);
  by_link_.erase({waiting.request.link, id});
  queue_.remove(waiting.request.run, waiting.entry);
  return std::move(waiting.request);
}

void Gate::turn_away(uint64_t id) {
  const Duration wait = expected_wait(waiting_.at(id).request);
  leave(id).turn_away(wait, {});
  pump();
}

Duration Gate::backlog_time() const {
  if (queue_.empty()) return 0ms;
  return std::max(window_.time_for(queue_.bytes()), loop_.now() - moved_);
}

uint64_t Gate::send_tail_to(const Address& helper, uint64_t bytes) {
  uint64_t sent = 0;
  while (!queue_.empty() && sent + queue_.back().bytes / 2 <= bytes) {
    sent += queue_.back().bytes;
    leave(queue_.back().id).turn_away(0ms, helper);
  }
  return sent;
}

void Gate::forget_link(LinkId link) {
  for (auto it = by_link_.lower_bound({link, 0}); it != by_link_.end() && it->first == link;)
    leave((it++)->second);
}

void Gate::turn_all_away() {
  while (!waiting_.empty()) leave(waiting_.begin()->first).turn_away(0ms, {});
}

}  // namespace tp
