// How a Writer takes whole steps. Their parts go through the same buffer, backlog and watch as blocks do.
#include <unistd.h>

#include "common/protocol/tuning.hpp"
#include "rank/client/outgoing_part.hpp"
#include "rank/writer/conversion.hpp"
#include "rank/writer/waiting.hpp"
#include "rank/writer/writer.hpp"

namespace tp {
namespace {

Result<std::vector<StepPiece>> pieces_of(StepAttempt& attempt, KnownFields& fields, const UserCall& call,
                                         CallProgress& progress) {
  if (!std::exchange(progress.has_begun, true)) {
    ++attempt.unfinished_calls;
    const Result<uint64_t> row = call.table ? attempt.catalog->add_rows(*call.table, call.arrays) : 0;
    if (!row) return fail(row.error());
    progress.first_row = *row;
  }
  std::vector<StepPiece> pieces;
  uint64_t bytes = 0;
  for (UserPut& put : call.arrays) {
    if (call.table) put.array.start[0] = static_cast<int64_t>(progress.first_row);
    const Result<StepPiece> array = attempt.catalog->place(put, fields);
    if (!array) return fail(array.error());
    if (array->field->is_static && attempt.index > 0) {
      return fail(Code::kInvalid,
                  "field '{}' is static: put it into the run's first step alone, not into step {}",
                  array->field->name, attempt.number);
    }
    attempt.has_static_field |= array->field->is_static;
    bytes += array->values.size_bytes();
    if (bytes > kMaxCallBytes) {
      return fail(Code::kInvalid,
                  "with field '{}' this call has {} bytes, and the limit is {} GiB: use several",
                  array->field->name, bytes, kMaxCallBytes >> 30U);
    }
    cut_into_pieces(*array, pieces);
  }
  return pieces;
}

Result<> copy_piece(const StepPiece& piece, std::byte* target) {
  if (piece.rim == 0) return copy_as_stored(*piece.field, piece.values, target).map([](auto) {});
  for (const ArrayView& part : box_and_layers(piece.values, piece.rim)) {
    const Result<ArrayView> copy = copy_as_stored(*piece.field, part, target);
    if (!copy) return fail(copy.error());
    target += copy->size_bytes();
  }
  return {};
}

}  // namespace

Result<SeatPlace> Writer::find_step(Run& run, uint32_t seat, std::optional<int64_t> number, Instant deadline,
                                    Lock& lock) {
  std::shared_ptr<SeatQuestion> question = std::exchange(run.questions[seat], nullptr);
  if (!question || question->number != number || now() > question->stale) {
    question = std::make_shared<SeatQuestion>(SeatQuestion{number});
    lock.unlock();
    connection_.find_step(run.handle, seat, number, std::nullopt, options_.open_timeout,
                          [this, question](Result<SeatPlace> place) {
                            if (!place && place.error().code == Code::kTimeout)
                              place.error().code = Code::kUnavailable;
                            const Lock answering(mutex_);
                            *question = {question->number, std::move(place), now() + kAnswerBy};
                            progress_.notify_all();
                          });
    lock.lock();
  }
  await(lock, deadline, [&] { return question->answer.has_value(); });
  if (closed_) return closed();
  if (!question->answer) {
    run.questions[seat] = question;
    return fail(Code::kTimeout, "the pool has yet to say which steps writer {} of {} has ended", seat,
                to_string(run.declaration.id));
  }
  return question->answer->map([&](const SeatPlace& place) {
    const LastingMarks marks = run.attendance->lock()->marks[seat];
    run.seats.try_emplace(seat, run.declaration, run.backlog, seat, marks).first->second.learn(place);
    if (place.last) run.watch.note_number(place.next - 1, place.last);
    return place;
  });
}

Result<Writer::Seated> Writer::take_seat(Run& run, uint32_t seat) {
  Lock lock(mutex_);
  return find_step(run, seat, std::nullopt, Instant::max(), lock).map([&](const SeatPlace& /*place*/) {
    return Seated{&run, &run.seats.at(seat)};
  });
}

Result<uint64_t> Writer::begin_step(Seated seat, int64_t number, const StepLabel& label, Duration timeout) {
  if (const Result<> checked = check_label(number, label); !checked) return fail(checked.error());
  const Instant deadline = now() + timeout;
  Lock lock(mutex_);
  std::optional<StepIndex> found;
  if (seat.steps->must_look_up(number)) {
    const Result<SeatPlace> place = find_step(*seat.run, seat.steps->seat(), number, deadline, lock);
    if (!place) return fail(place.error());
    found = place->sought;
  }
  if (seat.steps->must_ask_for_room()) {
    const StepIndex index = found.value_or(seat.steps->next());
    lock.unlock();
    const Result<bool> reserved = reserve(*seat.run, index, 0, deadline - now(), true);
    if (!reserved) return fail(reserved.error());
    lock.lock();
    claims_.end_copy(std::this_thread::get_id());
    seat.steps->note_room();
  }
  const Result<AttemptRef> begun = seat.steps->begin(number, found);
  if (!begun) return fail(begun.error());
  StepAttempt& attempt = **begun;
  attempt.label = label;
  const Result<> admitted = admit_put(*seat.run, attempt.index);
  if (!admitted) seat.steps->abandon(attempt.serial, {});
  if (admitted) seat.run->watch.note_number(attempt.index, number);
  if (admitted && seat.steps->seat() == 0) connection_.note_begun(seat.run->handle, attempt.index, number);
  advance(*seat.run, std::move(lock));
  return admitted.map([&] { return attempt.serial; });
}

Result<> Writer::put(Seated seat, uint64_t serial, const UserCall& call, Duration timeout,
                     CallProgress& progress) {
  const Instant deadline = now() + timeout;
  Lock lock(mutex_);
  if (closed_) return closed();
  const Result<AttemptRef> attempt = seat.steps->find_open(serial);
  if (!attempt) return fail(attempt.error());
  const std::shared_ptr<StepCatalog> fields = (*attempt)->catalog;  // Another thread may abandon the step.
  const Result<std::vector<StepPiece>> pieces = pieces_of(**attempt, seat.run->fields, call, progress);
  if (!pieces) return fail(pieces.error());
  for (; progress.pieces < pieces->size(); ++progress.pieces) {
    Result<> taken = take_piece(seat, *attempt, (*pieces)[progress.pieces], deadline, lock);
    if (!taken) return taken;
  }
  --(*attempt)->unfinished_calls;
  return {};
}

Result<> Writer::take_piece(Seated seat, const AttemptRef& attempt, const StepPiece& piece, Instant deadline,
                            Lock& lock) {
  Cutter& cutter = attempt->cutter;
  // A full part leaves first, since it may be what the buffer must get rid of.
  if (Result<> made = make_way(seat, attempt, piece); !made) return made;
  const bool is_small = piece.stored_bytes() <= Cutter::kMaxSmallBytes;
  Slab slab;
  if (!is_small || piece.stored_bytes() > cutter.spare().size()) {
    const size_t bytes = is_small ? Cutter::kSharedSlabBytes : SlabCache::capacity_for(piece.stored_bytes());
    const size_t with_its_part = bytes + cutter.held_bytes();
    lock.unlock();
    const Result<bool> reserved = reserve(*seat.run, attempt->index, with_its_part, deadline - now(), true);
    if (!reserved) return fail(reserved.error());
    Result<> copied = copy_to_slab(bytes, slab, lock, [&](std::byte* target) {
      return is_small ? Result<>() : copy_piece(piece, target);
    });
    progress_.notify_all();  // Its room is no longer counted as a copy in progress.
    seat.steps->note_room();
    if (copied) copied = make_way(seat, attempt, piece);
    if (!copied) return copied;
    if (is_small) cutter.share(std::exchange(slab, nullptr));
  }
  if (is_small && piece.stored_bytes() > 0) {
    if (Result<> copied = copy_piece(piece, cutter.spare().data()); !copied) return copied;
  }
  cutter.add(piece, std::move(slab));
  return {};
}

Result<> Writer::make_way(Seated seat, const AttemptRef& attempt, const StepPiece& piece) {
  if (attempt->is_settled()) return fail(attempt->failure);
  return attempt->cutter.check_limits(piece).map([&] {
    if (!attempt->cutter.is_full_for(piece)) return;
    build_later(seat, seat.steps->cut_part(attempt, gettid()));
    work_.notify_one();
  });
}

void Writer::seek_index(Seated seat) {
  const std::optional<IndexQuestion> question = seat.steps->take_question();
  if (!question) return;
  index_questions_.emplace_back(seat, *question);
  work_.notify_one();
}

void Writer::ask_for_index(Lock lock) {
  const Seated seat = index_questions_.front().first;
  const IndexQuestion question = index_questions_.front().second;
  index_questions_.pop_front();
  lock.unlock();
  const auto answered = [this, seat, question](Result<SeatPlace> place) {
    Lock answering(mutex_);
    if (closed_) return;
    Watch& watch = seat.run->watch;
    // It holds the step up as a refusal would.
    if (!place && !place.error().permanent()) {
      const auto refused =
          watch.attempted(question.likely, SendReport{Outcome::kBusy, place.error().message}, now());
      if (!refused) place = fail(refused.error());
    }
    for (const AttemptRef& attempt : seat.steps->found(question, place)) {
      watch.note_number(attempt->index, attempt->number);
      if (attempt->state == StepAttempt::State::kQueued) watch.took({attempt->index, seat.steps->seat()});
    }
    seek_index(seat);
    advance(*seat.run, std::move(answering));
  };
  connection_.find_step(seat.run->handle, seat.steps->seat(), question.number, question.presumed, kAnswerBy,
                        answered);
}

void Writer::build_later(Seated seat, PartJob job) {
  parts_.emplace_back(seat, std::move(job));
  seek_index(seat);
}

// Handing that to another thread and waiting for it would cost more than building it.
bool Writer::awaits_only_a_small_part() const {
  return !is_building_ && parts_.size() == 1 &&
         parts_.front().second.raw.held_bytes <= 2 * Cutter::kSharedSlabBytes;
}

Result<> Writer::add_attributes(Seated seat, uint64_t serial, Attributes attributes) {
  const Lock lock(mutex_);
  return seat.steps->find_open(serial).and_then(
      [&](const AttemptRef& attempt) { return attempt->catalog->add_attributes({}, std::move(attributes)); });
}

Result<AttemptRef> Writer::stop_taking(Seated seat, uint64_t serial) {
  Result<AttemptRef> attempt = seat.steps->find(serial);
  if (attempt && !*attempt) return attempt;
  if (closed_) return closed();
  if (!attempt || (*attempt)->state != StepAttempt::State::kOpen) return attempt;
  return seat.steps->cut_ending(*attempt).map([&](PartJob job) {
    if (std::optional<PartJob> apart = seat.steps->cut_attributes(job, gettid()))
      build_later(seat, std::move(*apart));
    build_later(seat, std::move(job));
    return *attempt;
  });
}

Result<> Writer::submit_step(Seated seat, uint64_t serial) {
  Lock lock(mutex_);
  return stop_taking(seat, serial).map([&](const AttemptRef& attempt) {
    work_.notify_one();
    if (!attempt || attempt->state != StepAttempt::State::kHeld) return;
    seat.run->watch.took({attempt->index, seat.steps->seat()});
    seat.steps->queue(attempt, gettid());
    advance(*seat.run, std::move(lock));
  });
}

Result<SendReport> Writer::end_step(Seated seat, uint64_t serial) {
  const Instant called = now();
  Lock lock(mutex_);
  const Result<AttemptRef> found = stop_taking(seat, serial);
  if (!found) return fail(found.error());
  if (!*found) return SendReport{Outcome::kSaved};
  if (awaits_only_a_small_part()) {
    build_next_part(std::move(lock));
    lock = Lock(mutex_);
  }
  if (!parts_.empty()) work_.notify_one();
  StepAttempt& attempt = **found;
  const auto tell = [&](SendReport report) { return seat.steps->tell(attempt, std::move(report)); };
  std::optional<Result<SendReport>> answer;
  while (!answer) {
    await(lock, called + kCommitBy,
          [&] { return (attempt.ending && attempt.may_leave()) || attempt.is_settled(); });
    if (attempt.state == StepAttempt::State::kSaved) return SendReport{Outcome::kSaved};
    if (attempt.is_settled()) return fail(attempt.failure);
    if (const Result<> admitted = admit(*seat.run, attempt.index); !admitted) return fail(admitted.error());
    if (attempt.state == StepAttempt::State::kQueued)
      return tell({Outcome::kInDoubt, seat.run->describe_unsaved()});
    if (!attempt.ending || !attempt.may_leave()) {
      return tell(
          {attempt.is_resend || attempt.has_missed || attempt.doubts > 0 ? Outcome::kInDoubt : Outcome::kBusy,
           attempt.ending ? "the pool has yet to say where its writer stands"
                          : "it is still being compressed"});
    }
    seat.steps->begin_ending(attempt);
    answer = seat.steps->ended(*found, send_once(*seat.run, *attempt.ending, called, lock));
    seek_index(seat);
  }
  answer = answer->map(tell);
  advance(*seat.run, std::move(lock));
  return *answer;
}

void Writer::abandon_step(Seated seat, uint64_t serial, std::string_view why) {
  Lock lock(mutex_);
  if (closed_) return;
  seat.steps->abandon(serial, why);
  seek_index(seat);
  std::erase_if(parts_, [](const auto& part) { return part.second.attempt->is_settled(); });
  advance(*seat.run, std::move(lock));
}

Result<> Writer::finish(Seated seat, int64_t last_step, Duration timeout) {
  const Instant deadline = now() + timeout;
  Lock lock(mutex_);
  // Only their answers show whether the steps have the indexes that they were given.
  if (seat.steps->index_of_last(last_step) || seat.steps->is_beyond(last_step)) {
    lock.unlock();
    uint64_t mark = 0;
    if (Result<> flushed = flush(*seat.run, deadline - now(), mark); !flushed) return flushed;
    lock.lock();
    if (seat.steps->is_beyond(last_step)) {
      const Result<SeatPlace> place = find_step(*seat.run, seat.steps->seat(), std::nullopt, deadline, lock);
      if (!place) return fail(place.error());
    }
  }
  const Result<StepIndex> last = seat.steps->index_of_last(last_step);
  // The reason why a step is missing says more than that it is.
  if (!last) return seat.run->take_failure().and_then([&] { return Result<>(fail(last.error())); });
  lock.unlock();
  return finish_with(*seat.run, *last, deadline - now());
}

// Parts leave room for what sending them takes besides: idle slabs, the record that is being built, the
// codec's workspaces, and the memory of sent records that the allocator still holds.
size_t Writer::usable_buffer_bytes(const Run& run) const {
  constexpr size_t kMostWorkingBytes = 6 * kPartBytes;
  const size_t all = options_.buffer_bytes;
  return run.declaration.writers == 0 ? all : all - std::min(all / 4, kMostWorkingBytes);
}

void Writer::build_next_part(Lock lock) {
  const Seated seat = parts_.front().first;
  PartJob job = std::move(parts_.front().second);
  parts_.pop_front();
  StepAttempt& attempt = *job.attempt;
  if (attempt.is_settled()) return;
  const bool is_last = !job.ticket;
  const PartPlace place{seat.run->declaration.id, attempt.index, attempt.number, seat.steps->seat(),
                        job.raw.n};
  is_building_ = true;
  lock.unlock();

  // Only this thread writes the attempt's digests, and nobody reads them before its ending is built.
  Result<OutgoingBlock> part;
  try {
    PartContents contents{std::move(job.raw.arrays), {}, attempt.part_of_attributes.has_value()};
    if (job.is_of_attributes) contents.attributes = long_ones_among(job.catalog->attributes());
    if (is_last) contents.attributes = job.catalog->take_attributes();
    part = build_part(place, contents).map([&](Record record) {
      if (is_last) make_ending(record, attempt.digests, attempt.label);
      if (attempt.part_of_attributes) name_part_of_attributes(record, *attempt.part_of_attributes);
      return outgoing_part(record);
    });
  } catch (const std::exception& error) {
    part = fail(Code::kUnavailable, "cannot compress the step: {}", error.what());
  }
  job.raw = {};
  job.catalog.reset();

  lock.lock();
  is_building_ = false;
  if (!parts_.empty()) work_.notify_one();
  seat.steps->built(job, std::move(part));
  seek_index(seat);
  const size_t usable = usable_buffer_bytes(*seat.run);
  const size_t room = usable - std::min(usable, held_bytes());
  advance(*seat.run, std::move(lock));
  // Records now have the place of those slabs. The margin spares a full buffer from freeing each one.
  slabs_.keep_idle(room + kPartBytes);
}

}  // namespace tp
