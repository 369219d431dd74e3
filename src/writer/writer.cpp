#include "writer/writer.hpp"

#include <unistd.h>

#include <cstdio>
#include <future>

#include "writer/thread.hpp"

namespace tp {
namespace {

constexpr Duration kAskTime = 3s;
constexpr Duration kLookUpPeriod = 500ms;

Instant now() { return std::chrono::steady_clock::now(); }

void print(const std::vector<std::string>& notices) {
  for (const std::string& notice : notices) (void)std::fprintf(stderr, "tidepool: %s\n", notice.c_str());
}

tl::unexpected<Error> closed() { return fail(Code::kClosed, "the connection to the pool has been closed"); }

// Calls `start` with a callback, and waits for its argument.
template <class T, class Start>
Result<T> wait_for_answer(Start start) {
  const auto answer = std::make_shared<std::promise<Result<T>>>();
  auto future = answer->get_future();
  start([answer](Result<T> result) { answer->set_value(std::move(result)); });
  return future.get();
}

}  // namespace

Writer::Run::Run(Declaration declared, Session::RunHandle opened, Launch launch, const Digest& pool)
    : declaration(std::move(declared)),
      handle(opened),
      watch(declaration, std::move(launch), Trail::of(pool, declaration), mix(process_token(), opened),
            now()) {}

Result<> Writer::Run::take_failure() {
  Result<> wrong = watch.take_failure();
  Result<> lost = backlog.take_failure();
  if (lost) return wrong;
  if (!wrong && !lost.error().message.ends_with(wrong.error().message))
    lost.error().message += ". Also, " + wrong.error().message;
  return lost;
}

Writer::Writer(const std::filesystem::path& path, const PoolFile& pool, const WriterOptions& options)
    : options_(options),
      pool_(digest_of(std::as_bytes(std::span(pool.credentials.key)))),
      slabs_(options.buffer_bytes),
      connection_(path, pool, options.encode, options.sharing),
      background_(start_background_thread("tidepool-put", [this] { work_in_background(); })) {}

Result<Writer::Run*> Writer::open(Declaration declaration, Launch launch) {
  declaration.id.run = launch.run;
  auto checked = normalize(std::move(declaration));
  if (!checked) return fail(checked.error());
  const Instant deadline = now() + options_.open_timeout;
  if (launch.owns_run && launch.starter) {
    const auto run = wait_for_answer<std::string>(
        [&](auto done) { connection_.find_run(*checked, *launch.starter, options_.open_timeout, done); });
    if (!run) return fail(run.error());
    checked->id.run = *run;
  }
  const auto handle = wait_for_answer<Session::RunHandle>(
      [&](auto done) { connection_.open(*checked, deadline - now(), done); });
  if (!handle) return fail(handle.error());
  Lock lock(mutex_);
  const auto known = std::ranges::find(runs_, checked->id, [](const Run& run) { return run.declaration.id; });
  if (known != runs_.end() && describe_difference(known->declaration, *checked).empty()) return &*known;
  Run& run = runs_.emplace_back(std::move(*checked), *handle, std::move(launch), pool_);
  attend(run, std::move(lock));
  return &run;
}

Result<SendReport> Writer::send(Run& run, const UserBlock& block) {
  const Instant called = now();
  const auto placement = place(run.declaration, block);
  if (!placement) return fail(placement.error());
  auto outgoing = prepare(run, *placement, nullptr);
  if (!outgoing) return fail(outgoing.error());
  Lock lock(mutex_);
  if (const Result<> admitted = admit(run); !admitted) return fail(admitted.error());
  run.watch.took(placement->key);
  lock.unlock();
  Result<SendReport> answer = wait_for_answer<SendReport>(
      [&](auto done) { connection_.send(run.handle, std::move(*outgoing), called, done); });
  lock.lock();
  answer = run.watch.attempted(placement->key.first, std::move(answer), now());
  run.watch.caller_waits(now());
  attend(run, std::move(lock));
  return answer;
}

Result<> Writer::put(Run& run, const UserBlock& block, Duration timeout) {
  auto placement = place(run.declaration, block);
  if (!placement) return fail(placement.error());
  const size_t bytes = SlabCache::capacity_for(placement->values.size_bytes());
  if (auto reserved = reserve(run, bytes, timeout); !reserved) return reserved;
  Slab slab;
  try {
    slab = slabs_.take(bytes);
    placement->values = copy_in_own_order(placement->values, slab.get());
  } catch (...) {
    const Lock lock(mutex_);
    copying_bytes_ -= bytes;
    progress_.notify_all();
    throw;
  }
  Lock lock(mutex_);
  copying_bytes_ -= bytes;
  if (closed_) return closed();
  run.watch.took(placement->key);
  copies_.push_back({&run, run.backlog.add(*placement), *placement, std::move(slab)});
  lock.unlock();
  work_.notify_one();
  return {};
}

Result<> Writer::reserve(Run& run, size_t bytes, Duration timeout) {
  Lock lock(mutex_);
  const auto turn = waiting_for_room_.insert(waiting_for_room_.end(), bytes);
  const bool ready = await(lock, now() + timeout, [&] {
    const size_t held = held_bytes();
    return turn == waiting_for_room_.begin() && (held == 0 || held + bytes <= options_.buffer_bytes);
  });
  waiting_for_room_.erase(turn);
  if (!waiting_for_room_.empty()) progress_.notify_all();
  if (Result<> admitted = admit(run); !admitted) return admitted;
  if (const auto earlier = run.backlog.take_warning(); !earlier) {
    return fail(earlier.error().code, "this block was not taken, because earlier {}",
                earlier.error().message);
  }
  if (!ready)
    return fail(Code::kTimeout, "this block was not taken: the buffer is full. {}", describe_unsaved());
  copying_bytes_ += bytes;
  return {};
}

Result<> Writer::admit(Run& run) {
  if (closed_) return closed();
  if (run.watch.last_step())
    return fail(Code::kClosed, "{} has been declared finished", to_string(run.declaration.id));
  return run.watch.take_warning().map_error([](const Error& wrong) {
    return Error{wrong.code, "this block was not taken, because " + wrong.message};
  });
}

Result<> Writer::flush(Run& run, Duration timeout) {
  Lock lock(mutex_);
  const Backlog::Ticket end = run.backlog.next_ticket();
  if (!await(lock, now() + timeout, [&] { return run.backlog.settled_before(end); }))
    return fail(Error{closed_ ? Code::kClosed : Code::kTimeout, run.backlog.describe_unsaved()});
  return run.take_failure();
}

Result<> Writer::finish(Run& run, int64_t last_step, Duration timeout) {
  const Instant deadline = now() + timeout;
  const Result<StepIndex> last = run.declaration.index_of(last_step);
  if (!last) return fail(last.error());
  if (Result<> flushed = flush(run, timeout); !flushed) return flushed;
  Lock lock(mutex_);
  if (const StepIndex end = std::max(run.watch.end(), run.watch.last_step().value_or(0) + 1);
      end > *last + 1) {
    return fail(Code::kInvalid, "{} cannot end with step {}, since this process has given it step {}",
                to_string(run.declaration.id), last_step, run.declaration.step_number(end - 1));
  }
  if (closed_) return closed();
  begin_leaving(run, *last);
  if (await(lock, deadline, [&] { return run.watch.settled(); }) && !closed_) return run.watch.take_failure();
  if (closed_) return closed();
  return fail(Code::kTimeout, "the pool is still publishing the steps of {}", to_string(run.declaration.id));
}

Result<> Writer::wait(Duration timeout) {
  Lock lock(mutex_);
  if (await(lock, now() + timeout, [&] { return held_bytes() == 0; }) || closed_) return {};
  return fail(Error{Code::kTimeout, describe_unsaved()});
}

Result<> Writer::leave(Duration timeout) {
  const Instant deadline = now() + timeout;
  if (Result<> saved = wait(timeout); !saved) return saved;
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
  run.watch.leave({.speaks_for_process = gettid() == getpid(), .last = last}, now());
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

bool Writer::await(Lock& lock, Instant deadline, const std::function<bool()>& done) {
  for (Instant look_up = Instant(); !closed_ && !done() && now() < deadline;) {
    if (now() < look_up) {
      progress_.wait_until(lock, std::min(deadline, look_up));
      continue;
    }
    look_up = now() + kLookUpPeriod;
    for (Run& run : runs_) {
      run.watch.caller_waits(now());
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
  connection_.open(run.declaration, 2 * kAskTime, [this, &run](const Result<Session::RunHandle>& opened) {
    Lock lock(mutex_);
    if (closed_) return;
    run.watch.reopened(opened.map([](Session::RunHandle /*same*/) {}), now());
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
  });
}

size_t Writer::held_bytes() const {
  size_t bytes = copying_bytes_;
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
    const Result<> failed = run.take_failure();
    if (failed) continue;
    losses.code = failed.error().code;
    losses.message += (losses.message.empty() ? "" : ". ") + failed.error().message;
  }
  return losses.message.empty() ? Result<>() : fail(std::move(losses));
}

}  // namespace tp
