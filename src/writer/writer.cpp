#include "writer/writer.hpp"

#include <future>

#include "writer/thread.hpp"

namespace tp {
namespace {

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

Writer::Writer(const std::filesystem::path& path, const PoolFile& pool, const WriterOptions& options)
    : options_(options),
      slabs_(options.buffer_bytes),
      connection_(path, pool, options.encode, options.sharing),
      preparer_(start_background_thread("tidepool-put", [this] { prepare_copies(); })) {}

Result<Writer::Run*> Writer::open(Declaration declaration) {
  auto checked = normalize(std::move(declaration));
  if (!checked) return fail(checked.error());
  const auto handle = wait_for_answer<Session::RunHandle>(
      [&](auto done) { connection_.open(*checked, options_.open_timeout, done); });
  if (!handle) return fail(handle.error());
  const Lock lock(mutex_);
  const auto known = std::ranges::find(runs_, checked->id, [](const Run& run) { return run.declaration.id; });
  if (known != runs_.end() && describe_difference(known->declaration, *checked).empty()) return &*known;
  return &runs_.emplace_back(std::move(*checked), *handle);
}

Result<SendReport> Writer::send(Run& run, const UserBlock& block) {
  const Instant called = std::chrono::steady_clock::now();
  auto outgoing = place(run.declaration, block).and_then([&](const Placement& placement) {
    return prepare(run, placement, nullptr);
  });
  if (!outgoing) return fail(outgoing.error());
  return wait_for_answer<SendReport>(
      [&](auto done) { connection_.send(run.handle, std::move(*outgoing), called, done); });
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
  copies_.push_back({&run, run.backlog.add(*placement), *placement, std::move(slab)});
  lock.unlock();
  copied_.notify_one();
  return {};
}

Result<> Writer::reserve(Run& run, size_t bytes, Duration timeout) {
  Lock lock(mutex_);
  const auto turn = waiting_for_room_.insert(waiting_for_room_.end(), bytes);
  const bool ready = progress_.wait_for(lock, timeout, [&] {
    const size_t held = held_bytes();
    return closed_ ||
           (turn == waiting_for_room_.begin() && (held == 0 || held + bytes <= options_.buffer_bytes));
  });
  waiting_for_room_.erase(turn);
  if (!waiting_for_room_.empty()) progress_.notify_all();
  if (closed_) return closed();
  if (const auto earlier = run.backlog.take_warning(); !earlier) {
    return fail(earlier.error().code, "this block was not taken, because earlier {}",
                earlier.error().message);
  }
  if (!ready)
    return fail(Code::kTimeout, "this block was not taken: the buffer is full. {}", describe_unsaved());
  copying_bytes_ += bytes;
  return {};
}

Result<> Writer::flush(Run& run, Duration timeout) {
  Lock lock(mutex_);
  const Backlog::Ticket end = run.backlog.next_ticket();
  progress_.wait_for(lock, timeout, [&] { return closed_ || run.backlog.settled_before(end); });
  if (run.backlog.settled_before(end)) return run.backlog.take_failure();
  return fail(Error{closed_ ? Code::kClosed : Code::kTimeout, run.backlog.describe_unsaved()});
}

Result<> Writer::wait(Duration timeout) {
  Lock lock(mutex_);
  if (progress_.wait_for(lock, timeout, [&] { return closed_ || held_bytes() == 0; })) return {};
  return fail(Error{Code::kTimeout, describe_unsaved()});
}

Result<> Writer::flush_all(Duration timeout) {
  (void)wait(timeout);
  const Lock lock(mutex_);
  return closed_ ? Result<>() : take_losses();
}

Result<> Writer::close(Duration timeout) {
  (void)wait(timeout);
  Lock lock(mutex_);
  Result<> outcome = std::exchange(closed_, true) ? Result<>() : take_losses();
  lock.unlock();
  stop();
  return outcome;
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

void Writer::prepare_copies() {
  // A batch thread does not take the core from the thread that woke it, so a pinned rank returns from put().
  const sched_param no_priority{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &no_priority);
  while (true) {
    Lock lock(mutex_);
    copied_.wait(lock, [this] { return closed_ || !copies_.empty(); });
    if (closed_) return;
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
}

// Follows every change to a backlog.
void Writer::advance(Run& run, Lock lock) {
  std::vector<Backlog::Attempt> attempts = run.backlog.start_attempts();
  lock.unlock();
  progress_.notify_all();
  for (auto& [ticket, block] : attempts) {
    connection_.send(run.handle, std::move(block), std::chrono::steady_clock::now(),
                     [this, &run, ticket = ticket](const Result<SendReport>& answer) {
                       Lock answering(mutex_);
                       if (closed_) return;
                       run.backlog.answered(ticket, answer);
                       advance(run, std::move(answering));
                     });
  }
}

void Writer::stop() {
  std::call_once(stopped_, [this] {
    {
      const Lock lock(mutex_);
      closed_ = true;
    }
    progress_.notify_all();
    copied_.notify_all();
    preparer_.join();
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

Result<> Writer::take_losses() {
  Error losses{Code::kTimeout, describe_unsaved()};
  for (Run& run : runs_) {
    const Result<> failed = run.backlog.take_failure();
    if (failed) continue;
    losses.code = failed.error().code;
    losses.message += (losses.message.empty() ? "" : ". ") + failed.error().message;
  }
  return losses.message.empty() ? Result<>() : fail(std::move(losses));
}

}  // namespace tp
