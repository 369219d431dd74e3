#include "writer/writer.hpp"

#include <unistd.h>

#include <future>

#include "protocol/tuning.hpp"
#include "writer/farewell.hpp"
#include "writer/notice.hpp"
#include "writer/thread.hpp"

namespace tp {
namespace {

constexpr Duration kAskTime = 3s;
constexpr Duration kLookUpPeriod = 500ms;
constexpr Duration kTurnKeptFor = 100ms;
constexpr Duration kPollPeriod = 10ms;

Instant now() { return std::chrono::steady_clock::now(); }

void print(const std::vector<std::string>& notices) {
  for (const std::string& notice : notices) print_notice(notice.c_str());
}

tl::unexpected<Error> closed() { return fail(Code::kClosed, "the connection to the pool has been closed"); }

Error not_taken(const Error& why) { return {why.code, "this block was not taken, because " + why.message}; }

// Calls `start` with a callback, and waits for its argument.
template <class T, class Start>
Result<T> wait_for_answer(Start start) {
  const auto answer = std::make_shared<std::promise<Result<T>>>();
  auto future = answer->get_future();
  start([answer](Result<T> result) { answer->set_value(std::move(result)); });
  {
    const Activity sleeping(Activity::kAtRest);
    future.wait();
  }
  return future.get();
}

}  // namespace

Writer::Run::Run(Declaration declared, Session::RunHandle opened, Launch launched, const Digest& pool)
    : declaration(std::move(declared)),
      handle(opened),
      launch(std::move(launched)),
      trail(Trail::of(pool, declaration)),
      watch(declaration, launch, trail, mix(process_token(), opened), now()) {}

Result<> Writer::Run::take_failure() {
  Result<> wrong = watch.take_failure();
  Result<> lost = backlog.take_failure();
  if (!wrong || !lost) trail->note_checked();
  if (lost) return wrong;
  if (!wrong && !lost.error().message.ends_with(wrong.error().message))
    lost.error().message += ". Also, " + wrong.error().message;
  return lost;
}

std::optional<Error> Writer::Run::dead_end() const {
  const std::optional<Error> why = watch.dead_end(now());
  return why && backlog.has_only_steps_from(watch.refused_from()) ? why : std::nullopt;
}

Writer::Writer(const std::filesystem::path& path, const PoolFile& pool, const WriterOptions& options)
    : path_(std::filesystem::absolute(path)),
      pool_file_(pool),
      options_(options),
      pool_(digest_of(std::as_bytes(std::span(pool.credentials.key)))),
      slabs_(options.buffer_bytes),
      connection_(path, pool, options.encode, options.sharing),
      background_(start_background_thread("tidepool-put", [this] { work_in_background(); })) {}

Result<Writer::Run*> Writer::open(Declaration declaration, Launch launch) {
  declaration.id.run = launch.run;
  auto checked = normalize(std::move(declaration));
  if (!checked) return fail(checked.error());
  const Instant deadline = now() + options_.open_timeout;
  if (launch.starter) {
    const auto run = wait_for_answer<std::string>(
        [&](auto done) { connection_.find_run(*checked, *launch.starter, options_.open_timeout, done); });
    if (!run) return fail(run.error());
    checked->id.run = *run;
  }
  const auto opened = wait_for_answer<Connection::OpenRun>(
      [&](auto done) { connection_.open(*checked, deadline - now(), done); });
  if (!opened) return fail(opened.error());
  checked->id.uid = opened->uid;
  if (const Result<> told = speak_for_forerunner(*checked, launch, deadline); !told)
    return fail(told.error());
  Lock lock(mutex_);
  const auto known = std::ranges::find(runs_, checked->id, [](const Run& run) { return run.declaration.id; });
  Run& run = known != runs_.end()
                 ? *known
                 : runs_.emplace_back(std::move(*checked), opened->handle, std::move(launch), pool_);
  work_.notify_one();
  // Another process that closes the run from now on must not take itself for the last.
  if (!run.launch.owns_run || run.launch.ranks != 1) {
    const Instant limit = run.launch.program != 0 ? deadline : std::min(deadline, now() + kAskTime);
    await(lock, limit, [&] { return !run.watch.is_joining(); });
  }
  if (run.launch.program != 0 && run.watch.is_joining())
    return fail(Code::kUnavailable, "cannot open {}: its ledger does not answer",
                to_string(run.declaration.id));
  return &run;
}

Result<> Writer::speak_for_forerunner(const Declaration& declaration, const Launch& launch,
                                      Instant deadline) {
  if (launch.program == 0) return {};
  const Farewell farewell(pool_, declaration.id, launch);
  for (const Visit& leaving : farewell.read()) {
    const CheckRun request{.run = declaration.id, .visit = leaving, .is_just_opened = true};
    const auto heard = wait_for_answer<RunProgress>(
        [&](auto done) { connection_.ask(declaration, request, deadline - now(), done); });
    if (!heard) return fail(heard.error());
    farewell.discard(leaving);
  }
  return {};
}

void Writer::say(const LastWord& word) {
  Lock lock(mutex_);
  Run& run = runs_.emplace_back(word.declaration, 0, word.launch, pool_);
  run.watch.leave({Watch::Parting::kAtExit, word.last}, now());
  attend(run, std::move(lock));
}

Result<SendReport> Writer::send(Run& run, const UserBlock& block) {
  const Instant called = now();
  const auto placement = place(run.declaration, block);
  if (!placement) return fail(placement.error());
  auto outgoing = prepare(run, *placement, nullptr);
  if (!outgoing) return fail(outgoing.error());
  Lock lock(mutex_);
  if (const Result<> admitted = admit(run, placement->key.first); !admitted) return fail(admitted.error());
  run.watch.took(placement->key, now());
  lock.unlock();
  Result<SendReport> answer = wait_for_answer<SendReport>(
      [&](auto done) { connection_.send(run.handle, std::move(*outgoing), called, done); });
  lock.lock();
  answer = run.watch.attempted(placement->key.first, std::move(answer), now());
  if (answer && answer->outcome == Outcome::kBusy && placement->key.first >= run.watch.refused_from())
    answer = run.watch.take_dead_end().and_then([&] { return answer; });
  run.watch.caller_waits(now());
  attend(run, std::move(lock));
  return answer;
}

Result<> Writer::put(Run& run, const UserBlock& block, Duration timeout, Duration left) {
  auto placement = place(run.declaration, block);
  if (!placement) return fail(placement.error());
  const size_t bytes = SlabCache::capacity_for(placement->values.size_bytes());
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
    if (report->outcome == Outcome::kInDoubt && !has_time(kAnswerBy + kTurnKeptFor)) {
      const Lock lock(mutex_);
      copying_bytes_[std::this_thread::get_id()] = bytes;
      break;
    }
    if (now() - began >= timeout) return fail(not_taken({Code::kTimeout, report->reason}));
  }
  Slab slab;
  try {
    slab = slabs_.take(bytes);
    // It takes no lock. A signal that is held back goes to any other thread, and this one would then go on
    // beside its exit.
    const Activity copying(Activity::kAtRest);
    placement->values = copy_in_own_order(placement->values, slab.get());
  } catch (...) {
    const Lock lock(mutex_);
    end_copy();
    progress_.notify_all();
    throw;
  }
  Lock lock(mutex_);
  end_copy();
  if (closed_) return closed();
  run.watch.took(placement->key, now());
  copies_.push_back({&run, run.backlog.add(*placement, gettid()), *placement, std::move(slab)});
  lock.unlock();
  work_.notify_one();
  return {};
}

Result<bool> Writer::reserve(Run& run, StepIndex step, size_t bytes, Duration timeout, bool may_pass) {
  Lock lock(mutex_);
  end_copy();
  auto turn = std::ranges::find(waiting_for_room_, std::this_thread::get_id(), &Turn::thread);
  if (turn == waiting_for_room_.end()) turn = waiting_for_room_.insert(turn, {std::this_thread::get_id()});
  turn->kept_until = Instant::max();
  const auto has_room = [&] {
    while (waiting_for_room_.front().kept_until <= now()) waiting_for_room_.pop_front();
    const size_t held = held_bytes();
    return turn == waiting_for_room_.begin() && (held == 0 || held + bytes <= options_.buffer_bytes);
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
    waiting_for_room_.erase(turn);
  } else {
    turn->kept_until = now() + kTurnKeptFor;
  }
  if (!waiting_for_room_.empty()) progress_.notify_all();
  if (Result<> admitted = admit(run, step); !admitted) return fail(admitted.error());
  if (const auto earlier = run.backlog.take_warning(); !earlier) {
    return fail(earlier.error().code, "this block was not taken, because earlier {}",
                earlier.error().message);
  }
  if (Run* const stuck = ready || is_awaited() ? nullptr : dead_end())
    return stuck->watch.take_dead_end().map_error(not_taken).map([] { return false; });
  if (!ready)
    return fail(Code::kTimeout, "this block was not taken: the buffer is full. {}", describe_unsaved());
  if (fits) copying_bytes_[std::this_thread::get_id()] = bytes;
  return fits;
}

Result<> Writer::admit(Run& run, StepIndex step) {
  if (closed_) return closed();
  if (const std::optional<StepIndex> last = run.watch.last_step(); last && step > *last)
    return fail(finished_error(run.declaration, *last));
  return run.watch.check_turn(step).and_then([&] { return run.watch.take_warning(); }).map_error(not_taken);
}

Writer::Run* Writer::dead_end() {
  Run* stuck = nullptr;
  for (Run& run : runs_) {
    if (run.backlog.empty()) continue;
    if (!run.dead_end()) return nullptr;
    stuck = &run;
  }
  return stuck;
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
  Error unsaved{closed_ ? Code::kClosed : Code::kTimeout, run.backlog.describe_unsaved()};
  if (closed_ || !run.dead_end()) return fail(std::move(unsaved));
  return run.watch.take_dead_end().map_error([&](const Error& why) {
    return Error{why.code, fmt::format("{}. Still being tried: {}", why.message, unsaved.message)};
  });
}

Result<> Writer::finish(Run& run, int64_t last_step, Duration timeout) {
  const Instant deadline = now() + timeout;
  const Result<StepIndex> last = run.declaration.index_of(last_step);
  if (!last) return fail(last.error());
  // Another thread's block undoes the leaving.
  Result<bool> told = false;
  while (told && !*told) told = try_finishing(run, *last, deadline);
  return told.map([](bool /*told*/) {});
}

Result<bool> Writer::try_finishing(Run& run, StepIndex last, Instant deadline) {
  uint64_t mark = 0;
  if (const Result<> flushed = flush(run, deadline - now(), mark); !flushed) return fail(flushed.error());
  Lock lock(mutex_);
  if (const StepIndex end = std::max(run.watch.end(), run.watch.last_step().value_or(0) + 1);
      end > last + 1) {
    return fail(Code::kInvalid, "{} cannot end with step {}, since this process has given it step {}",
                to_string(run.declaration.id), run.declaration.step_number(last),
                run.declaration.step_number(end - 1));
  }
  if (closed_) return closed();
  if (const Result<> own = run.watch.check_turn(last + 1); !own) return fail(own.error());
  if (const Result<> earlier = run.take_failure(); !earlier) return fail(earlier.error());
  begin_leaving(run, last);
  if (await(lock, deadline, [&] { return run.watch.settled(); }) && !closed_)
    return run.take_failure().map([&] { return !run.watch.must_tell_end(); });
  if (closed_) return closed();
  return fail(Code::kTimeout, "the pool has yet to confirm the end of {}, or to publish its steps",
              to_string(run.declaration.id));
}

Result<> Writer::wait(Duration timeout, bool closing) {
  Lock lock(mutex_);
  end_copy();
  await(
      lock, now() + timeout, [&] { return held_bytes() == 0 || dead_end() != nullptr; }, closing);
  if (held_bytes() == 0 || closed_) return {};
  const Run* const stuck = dead_end();
  const std::optional<Error> why = stuck == nullptr ? std::nullopt : stuck->dead_end();
  return fail(why.value_or(Error{Code::kTimeout, describe_unsaved()}));
}

bool Writer::poll_until_saved(Duration timeout) {
  const auto waits = [](const Run& run) { return !run.backlog.empty(); };
  const auto has_lost = [](const Run& run) { return run.backlog.has_failure(); };
  for (const Instant began = now();; std::this_thread::sleep_for(kPollPeriod)) {
    const Lock lock(mutex_, std::try_to_lock);
    if (lock && (closed_ || std::ranges::none_of(runs_, waits))) return std::ranges::none_of(runs_, has_lost);
    if (now() - began >= timeout) return false;
  }
}

Result<> Writer::leave(Duration timeout) {
  const Instant deadline = now() + timeout;
  if (Result<> saved = wait(timeout, gettid() == getpid()); !saved)
    return saved.error().code == Code::kTimeout ? saved : Result<>();
  Lock lock(mutex_);
  if (closed_) return {};
  if (now() < deadline) {
    for (Run& run : runs_) begin_leaving(run, std::nullopt);
    const auto settled = [](const Run& run) { return run.watch.settled(); };
    if (await(lock, deadline, [&] { return std::ranges::all_of(runs_, settled); }) || closed_) return {};
  }
  return fail(Code::kTimeout, "the pool has not yet checked the last steps");
}

// A program's ranks may be threads, each with a connection, and then the first can be done before the last
// begins.
void Writer::begin_leaving(Run& run, std::optional<StepIndex> last) {
  run.watch.leave({gettid() == getpid() ? Watch::Parting::kOfProcess : Watch::Parting::kOfThread, last},
                  now());
  work_.notify_one();
}

Result<> Writer::take_losses() {
  const Lock lock(mutex_);
  return closed_ ? Result<>() : collect_losses();
}

Result<> Writer::close(Duration timeout) {
  (void)leave(timeout);
  Lock lock(mutex_);
  Result<> outcome = std::exchange(closed_, true) ? Result<>() : collect_losses();
  lock.unlock();
  stop();
  return outcome;
}

bool Writer::await(Lock& lock, Instant deadline, const std::function<bool()>& done, bool closing) {
  for (Instant look_up = Instant(); !closed_ && !done() && now() < deadline;) {
    if (now() < look_up) {
      progress_.wait_until(lock, std::min(deadline, look_up));
      continue;
    }
    look_up = now() + kLookUpPeriod;
    for (Run& run : runs_) {
      run.watch.caller_waits(now(), closing);
      print(run.watch.take_notices());
      if (run.watch.next_question() < work_due_) work_.notify_one();
    }
  }
  return done();
}

// `slab` holds the placement's values, unless they are the caller's.
Result<OutgoingBlock> Writer::prepare(const Run& run, const Placement& placement, Slab slab) {
  ArrayView values = placement.values;
  if (!values.in_c_order()) {
    Slab ordered = slabs_.take(values.size_bytes());
    values = copy_in_c_order(values, ordered.get());
    slab = std::move(ordered);
  }
  return prepare_block(run.declaration, placement.step, placement.position.field, placement.position.block,
                       placement.box, placement.label,
                       chunks_from(Buffer(std::move(slab), {values.data, values.size_bytes()})));
}

void Writer::work_in_background() {
  // A batch thread does not take the core from the thread that woke it, so a pinned rank returns from put().
  const sched_param no_priority{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &no_priority);
  while (true) {
    Lock lock(mutex_);
    if (closed_) return;
    const auto next = std::ranges::min_element(runs_, {}, [](Run& run) { return run.watch.next_question(); });
    work_due_ = next == runs_.end() ? Instant::max() : next->watch.next_question();
    if (work_due_ <= now()) {
      ask_about(*next, std::move(lock));
    } else if (!copies_.empty()) {
      prepare_copy(std::move(lock));
    } else {
      work_.wait_until(lock, work_due_);
    }
  }
}

void Writer::prepare_copy(Lock lock) {
  Copy copy = std::move(copies_.front());
  copies_.pop_front();
  lock.unlock();
  Result<OutgoingBlock> block;
  try {
    block = prepare(*copy.run, copy.placement, std::move(copy.slab));
  } catch (const std::exception& error) {
    block = fail(Code::kUnavailable, "cannot prepare the block: {}", error.what());
  }
  lock.lock();
  copy.run->backlog.prepared(copy.ticket, std::move(block));
  advance(*copy.run, std::move(lock));
}

void Writer::ask_about(Run& run, Lock lock) {
  const CheckRun question = run.watch.question();
  lock.unlock();
  connection_.ask(run.declaration, question, kAskTime,
                  [this, &run, question](const Result<RunProgress>& answer) {
                    Lock answering(mutex_);
                    if (closed_) return;
                    const bool asleep = run.watch.answered(question, answer, now());
                    attend(run, std::move(answering));
                    if (asleep) reopen(run);
                  });
}

void Writer::reopen(Run& run) {
  connection_.open(run.declaration, 2 * kAskTime, [this, &run](const Result<Connection::OpenRun>& opened) {
    Lock lock(mutex_);
    if (closed_) return;
    run.watch.reopened(opened.map([](const Connection::OpenRun& /*same*/) {}), now());
    attend(run, std::move(lock));
  });
}

void Writer::attend(Run& run, Lock lock) {
  print(run.watch.take_notices());
  const bool sooner = run.watch.next_question() < work_due_;
  lock.unlock();
  if (sooner) work_.notify_one();
  progress_.notify_all();
}

// Follows every change to a backlog.
void Writer::advance(Run& run, Lock lock) {
  std::vector<Backlog::Attempt> attempts = run.backlog.start_attempts();
  attend(run, std::move(lock));
  for (auto& [ticket, block] : attempts) {
    const StepIndex step = block.step;
    connection_.send(run.handle, std::move(block), now(),
                     [this, &run, step, ticket = ticket](const Result<SendReport>& answer) {
                       Lock answering(mutex_);
                       if (closed_) return;
                       run.backlog.answered(ticket, run.watch.attempted(step, answer, now()));
                       advance(run, std::move(answering));
                     });
  }
}

void Writer::stop() {
  std::call_once(stopped_, [this] {
    {
      const Lock lock(mutex_);
      closed_ = true;
      for (Run& run : runs_) run.watch.hang_up();
    }
    progress_.notify_all();
    work_.notify_all();
    background_.join();
    connection_.stop();
    slabs_.clear();
    const Lock lock(mutex_);
    for (const Run& run : runs_) {
      if (const std::optional<Visit>& leaving = run.watch.unheard_leaving())
        Farewell(pool_, run.declaration.id, run.launch).keep(*leaving);
    }
  });
}

void Writer::end_copy() { copying_bytes_.erase(std::this_thread::get_id()); }

size_t Writer::held_bytes() const {
  size_t bytes = 0;
  for (const auto& [thread, copied] : copying_bytes_) bytes += copied;
  for (const Run& run : runs_) bytes += run.backlog.held_bytes();
  return bytes;
}

std::string Writer::describe_unsaved() const {
  std::string text;
  for (const Run& run : runs_) {
    const std::string unsaved = run.backlog.describe_unsaved();
    text += text.empty() || unsaved.empty() ? unsaved : ". " + unsaved;
  }
  return text;
}

Result<> Writer::collect_losses() {
  Error losses{Code::kTimeout, describe_unsaved()};
  for (Run& run : runs_) {
    Result<> failed = run.take_failure();
    if (!run.backlog.empty()) run.trail->note_checked();
    if (failed && !run.backlog.empty()) failed = run.watch.take_dead_end();
    run.trail->owe(std::make_shared<LastWord>(
        LastWord{path_, pool_file_, run.declaration, run.launch, run.watch.last_step()}));
    if (failed) continue;
    losses.code = failed.error().code;
    losses.message += (losses.message.empty() ? "" : ". ") + failed.error().message;
  }
  return losses.message.empty() ? Result<>() : fail(std::move(losses));
}

}  // namespace tp
