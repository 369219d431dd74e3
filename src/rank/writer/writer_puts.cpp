// How a Writer takes blocks, and gets them saved.
#include <unistd.h>

#include "common/protocol/tuning.hpp"
#include "rank/writer/conversion.hpp"
#include "rank/writer/waiting.hpp"
#include "rank/writer/writer.hpp"

namespace tp {
namespace {

// It counts against the call's 2 s. The attempt does the rest.
constexpr Duration kOnePassTime = 50ms;

const char* unit_of(const Writer::Run& run) { return run.declaration.writers == 0 ? "block" : "step"; }

auto not_taken(const Writer::Run& run) {
  return [unit = unit_of(run)](const Error& why) {
    return Error{why.code, fmt::format("this {} was not taken, because {}", unit, why.message)};
  };
}

}  // namespace

Result<SendReport> Writer::send(Run& run, const UserBlock& block) {
  const Instant called = now();
  const auto placement = place(run.declaration, block);
  if (!placement) return fail(placement.error());
  Lock lock(mutex_);
  const bool is_retry = run.watch.is_blocked(called);  // The session then has the record already.
  lock.unlock();
  auto outgoing = prepare(run, *placement, nullptr, !is_retry);
  if (!outgoing) return fail(outgoing.error());
  lock.lock();
  if (const Result<> admitted = admit(run, placement->key.first); !admitted) return fail(admitted.error());
  Result<SendReport> answer = send_once(run, std::move(*outgoing), called, lock);
  attend(run, std::move(lock));
  return answer;
}

Result<SendReport> Writer::send_once(Run& run, OutgoingBlock block, Instant called, Lock& lock) {
  const StepIndex step = block.step;
  run.watch.took(block.key());
  lock.unlock();
  Result<SendReport> answer = wait_for_answer<SendReport>(
      [&](auto done) { connection_.send(run.handle, std::move(block), called, done); });
  lock.lock();
  answer = run.watch.attempted(step, std::move(answer), now());
  if (answer && answer->outcome == Outcome::kBusy && step >= run.watch.refused_from())
    answer = run.watch.take_dead_end().and_then([&] { return answer; });
  if (answer && answer->outcome == Outcome::kBusy) answer->reason += run.watch.cause();
  run.watch.caller_waits(now());
  return answer;
}

Result<> Writer::put(Run& run, const UserBlock& block, Duration timeout, Duration left) {
  auto placement = place(run.declaration, block);
  if (!placement) return fail(placement.error());
  const FieldSpec& field = run.declaration.fields[placement->position.field];
  const size_t bytes = SlabCache::capacity_for(placement->values.cells() * size_of(field.dtype));
  // A block that passes a full buffer is sent from the caller's memory, if there is time for an attempt.
  for (const Instant began = now();;) {
    const auto has_time = [&](Duration needed) { return left - (now() - began) >= needed; };
    const Result<bool> reserved =
        reserve(run, placement->key.first, bytes, timeout - (now() - began), has_time(kAnswerBy));
    if (!reserved) return fail(reserved.error());
    if (*reserved) break;
    const Result<SendReport> report = send(run, block);
    if (!report || report->outcome == Outcome::kSaved) return report.map([](const SendReport& /*saved*/) {});
    // It cannot be called "not taken" any more.
    if (report->outcome == Outcome::kInDoubt && !has_time(kAnswerBy + RoomClaims::kPlaceKeptFor)) {
      const Lock lock(mutex_);
      claims_.begin_copy(std::this_thread::get_id(), bytes, now());
      break;
    }
    if (now() - began >= timeout) return fail(not_taken(run)({Code::kTimeout, report->reason}));
  }
  Slab slab;
  Lock lock(mutex_, std::defer_lock);
  Result<> copied = copy_to_slab(bytes, slab, lock, [&](std::byte* target) {
    const Result<ArrayView> copy = is_converted(field) ? copy_as_stored(field, placement->values, target)
                                                       : copy_in_own_order(placement->values, target);
    return copy.map([&](const ArrayView& values) { placement->values = values; });
  });
  if (!copied) return copied;
  run.watch.took(placement->key);
  copies_.push_back({&run, run.backlog.add(*placement, gettid()), *placement, std::move(slab)});
  lock.unlock();
  work_.notify_one();
  return {};
}

Result<> Writer::copy_to_slab(size_t bytes, Slab& slab, Lock& lock,
                              const std::function<Result<>(std::byte*)>& copy) {
  Result<> copied;
  try {
    slab = slabs_.take(bytes);
    // It takes no lock. A signal that is held back goes to any other thread, and this one would then go on
    // beside its exit.
    const Activity copying(Activity::kAtRest);
    copied = copy(slab.get());
  } catch (...) {
    lock.lock();
    claims_.end_copy(std::this_thread::get_id());
    progress_.notify_all();
    throw;
  }
  lock.lock();
  claims_.end_copy(std::this_thread::get_id());
  if (closed_) return closed();
  if (!copied) progress_.notify_all();
  return copied;
}

Result<bool> Writer::reserve(Run& run, StepIndex step, size_t bytes, Duration timeout, bool may_pass) {
  const std::thread::id thread = std::this_thread::get_id();
  Lock lock(mutex_);
  claims_.end_copy(thread);  // If a signal handler has left it.
  const auto has_room = [&] {
    const size_t held = held_bytes(now());
    return claims_.wait(thread, now()) && (held == 0 || held + bytes <= usable_buffer_bytes(run));
  };
  const auto is_awaited = [&] {
    const StepIndex refused = run.watch.refused_from();
    return step < refused && run.backlog.has_only_steps_from(refused);
  };
  const auto is_stuck = [&] { return !is_awaited() && dead_end() != nullptr; };
  await(lock, now() + timeout, [&] { return has_room() || (may_pass && is_awaited()) || is_stuck(); });
  const bool fits = has_room();
  const bool ready = fits || (may_pass && is_awaited());
  if (ready || timeout <= 0s) {
    claims_.stop_waiting(thread);
  } else {
    claims_.wait(thread, now(), RoomClaims::kPlaceKeptFor);
  }
  if (claims_.has_waiters()) progress_.notify_all();
  if (Result<> admitted = admit_put(run, step); !admitted) return fail(admitted.error());
  if (Run* const stuck = ready || is_awaited() ? nullptr : dead_end())
    return stuck->watch.take_dead_end().map_error(not_taken(run)).map([] { return false; });
  if (!ready)
    return fail(Code::kTimeout, "this {} was not taken: the buffer is full. {}", unit_of(run),
                describe_unsaved());
  if (fits) claims_.begin_copy(thread, bytes, now());
  return fits;
}

Result<> Writer::admit(Run& run, StepIndex step) {
  if (closed_) return closed();
  if (const std::optional<StepIndex> last = run.watch.last_step(); last && step > *last)
    return fail(run.watch.finished_error(*last));
  return run.watch.take_warning().map_error(not_taken(run));
}

Result<> Writer::admit_put(Run& run, StepIndex step) {
  return admit(run, step).and_then([&] {
    return run.backlog.take_warning().map_error([&](const Error& earlier) {
      return not_taken(run)({earlier.code, "earlier " + earlier.message});
    });
  });
}

Result<> Writer::flush(Run& run, Duration timeout, uint64_t& mark) {
  Lock lock(mutex_);
  if (mark == 0) mark = run.backlog.next_ticket() + 1;
  const Backlog::Ticket end = mark - 1;
  run.backlog.begin_flush(gettid());
  await(lock, now() + timeout, [&] { return run.backlog.settled_before(end) || run.dead_end(); });
  if (run.backlog.settled_before(end)) {
    const Result<> fresh = run.take_failure();
    const Result<> taken_by_others = run.backlog.end_flush(gettid());
    return fresh ? taken_by_others : fresh;
  }
  Error unsaved{closed_ ? Code::kClosed : Code::kTimeout, run.describe_unsaved()};
  if (closed_ || !run.dead_end()) return fail(std::move(unsaved));
  return run.watch.take_dead_end().map_error([&](const Error& why) {
    return Error{why.code,
                 fmt::format("{}. Still being tried: {}", why.message, run.backlog.describe_unsaved())};
  });
}

// `slab` holds the placement's values in their stored type, unless they are the caller's.
Result<OutgoingBlock> Writer::prepare(const Run& run, const Placement& placement, Slab slab,
                                      bool is_sent_next) {
  ArrayView values = placement.values;
  const FieldSpec& field = run.declaration.fields[placement.position.field];
  if (!slab && is_converted(field)) {
    slab = slabs_.take(values.cells() * size_of(field.dtype));
    const Result<ArrayView> stored = copy_as_stored(field, values, slab.get());
    if (!stored) return fail(stored.error());
    values = *stored;
  }
  if (!values.in_c_order() || placement.rim != 0) {
    Slab ordered = slabs_.take(values.size_bytes());
    std::byte* next = ordered.get();
    for (const ArrayView& part : box_and_layers(values, placement.rim))
      next += copy_in_c_order(part, next).size_bytes();
    values.data = ordered.get();
    slab = std::move(ordered);
  }
  // A record that had to wait would take memory beyond the buffer's.
  const bool compresses = is_sent_next && options_.encode != Encode::kHelper && !connection_.lacks_cores();
  return prepare_block(run.declaration, placement.step, placement.position.field, placement.position.block,
                       placement.box, placement.label,
                       chunks_from(Buffer(std::move(slab), {values.data, values.size_bytes()})),
                       compresses ? now() + kOnePassTime : Instant::min(), placement.rim);
}

void Writer::prepare_copy(Lock lock) {
  Copy copy = std::move(copies_.front());
  copies_.pop_front();
  const bool is_sent_next = copy.run->backlog.has_room_for_an_attempt();
  lock.unlock();
  Result<OutgoingBlock> block;
  try {
    block = prepare(*copy.run, copy.placement, std::move(copy.slab), is_sent_next);
  } catch (const std::exception& error) {
    block = fail(Code::kUnavailable, "cannot prepare the block: {}", error.what());
  }
  lock.lock();
  copy.run->backlog.prepared(copy.ticket, std::move(block));
  advance(*copy.run, std::move(lock));
}

// Follows every change to a backlog.
void Writer::advance(Run& run, Lock lock) {
  std::vector<Backlog::Attempt> attempts = run.backlog.start_attempts();
  attend(run, std::move(lock));
  for (auto& [ticket, block] : attempts) {
    const auto answered = [this, &run, key = block.key(), ticket = ticket](const Result<SendReport>& report) {
      Lock answering(mutex_);
      if (closed_) return;
      SeatSteps* const steps = run.declaration.writers > 0 ? &run.seats.at(seat_of(key.second)) : nullptr;
      const Result<SendReport> answer =
          run.watch.attempted(key.first, steps != nullptr ? steps->review(ticket, report) : report, now());
      run.backlog.answered(ticket, answer);
      if (steps != nullptr) {
        steps->answered(ticket, answer);
        seek_index({&run, steps});
      }
      advance(run, std::move(answering));
    };
    connection_.send(run.handle, std::move(block), now(), answered);
  }
}

size_t Writer::held_bytes(Instant when) const {
  size_t bytes = claims_.copying_bytes(when);
  for (const Run& run : runs_) bytes += run.backlog.held_bytes();
  return bytes;
}

}  // namespace tp
