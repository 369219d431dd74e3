// How a Writer finishes runs, and closes.
#include <unistd.h>

#include "rank/launch/program_log.hpp"
#include "rank/writer/waiting.hpp"
#include "rank/writer/writer.hpp"

namespace tp {
namespace {

constexpr Duration kPollPeriod = 10ms;

// A child of a rank may be a worker that outlives it.
bool speaks_for_program(const Launch& launch) {
  return launch.ranks == 1 || (!launch.is_worker && !has_children());
}

}  // namespace

void Writer::say(const LastWord& word) {
  Lock lock(mutex_);
  Run& run = runs_.emplace_back(word.declaration, 0, word.launch);
  run.watch.leave({.is_done = speaks_for_program(run.launch), .at_exit = true, .last = word.last}, now());
  attend(run, std::move(lock));
}

bool Writer::has_ended_steps(const Run& run) {
  const Lock lock(mutex_);
  return std::ranges::any_of(run.seats, [](const auto& seat) { return seat.second.next() > 0; });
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

Result<> Writer::finish(Run& run, int64_t last_step, Duration timeout) {
  return run.declaration.index_of(last_step).and_then(
      [&](StepIndex last) { return finish_with(run, last, timeout); });
}

Result<> Writer::finish_with(Run& run, StepIndex last, Duration timeout) {
  const Instant deadline = now() + timeout;
  // Another thread's block undoes the leaving.
  Result<bool> told = false;
  while (told && !*told) told = try_finishing(run, last, deadline);
  return told.map([](bool /*told*/) {});
}

Result<bool> Writer::try_finishing(Run& run, StepIndex last, Instant deadline) {
  uint64_t mark = 0;
  if (const Result<> flushed = flush(run, deadline - now(), mark); !flushed) return fail(flushed.error());
  Lock lock(mutex_);
  if (const StepIndex end = std::max(run.watch.end(), run.watch.last_step().value_or(0) + 1);
      end > last + 1) {
    return fail(Code::kInvalid, "{} cannot end with {}, since this process has given it {}",
                to_string(run.declaration.id), run.watch.name(last), run.watch.name(end - 1));
  }
  if (closed_) return closed();
  if (const Result<> earlier = run.take_failure(); !earlier) return fail(earlier.error());
  begin_leaving(run, last);
  if (await(lock, deadline, [&] { return run.watch.settled(); }) && !closed_)
    return run.take_failure().map([&] { return run.watch.last_step() && !run.watch.must_tell_end(); });
  if (closed_) return closed();
  return fail(Code::kTimeout, "the pool has yet to confirm the end of {}, or to publish its steps",
              to_string(run.declaration.id));
}

Result<> Writer::wait(Duration timeout, bool closing) {
  Lock lock(mutex_);
  claims_.end_copy(std::this_thread::get_id());  // If a signal handler has left it.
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
    await(lock, std::min(deadline, errands_.awaited_until()),
          [&] { return errands_.awaited_until() < now(); });
    if (await(lock, deadline, [&] { return std::ranges::all_of(runs_, settled); }) || closed_) return {};
  }
  return fail(Code::kTimeout, "the pool has not yet checked the last steps");
}

// A rank may close its run after each output, and a program's writers may be threads of which the first is
// done before the last begins. Those are done only when the process exits.
void Writer::begin_leaving(Run& run, std::optional<StepIndex> last) {
  const bool is_done = gettid() == getpid() && (last || run.launch.ranks == 1);
  run.watch.leave({.is_done = is_done && speaks_for_program(run.launch), .last = last}, now());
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

std::string Writer::describe_unsaved() const {
  std::string text;
  for (const Run& run : runs_) {
    const std::string unsaved = run.describe_unsaved();
    text += text.empty() || unsaved.empty() ? unsaved : ". " + unsaved;
  }
  return text;
}

Result<> Writer::collect_losses() {
  Error losses{Code::kTimeout, describe_unsaved()};
  const auto add = [&](const Result<>& failed) {
    if (failed) return;
    losses.code = failed.error().code;
    losses.message += (losses.message.empty() ? "" : ". ") + failed.error().message;
  };
  for (Run& run : runs_) {
    for (auto& [seat, steps] : run.seats) {
      add(steps.take_unended());
      run.attendance->lock()->marks[seat] = steps.marks();
    }
    if (run.launch.is_logged) log_program(run.declaration.id, {});
    Result<> failed = run.take_failure();
    if (failed && !run.backlog.empty()) failed = run.watch.take_dead_end();
    auto word = std::make_shared<LastWord>(
        LastWord{path_, pool_file_, run.declaration, run.launch, run.watch.last_step()});
    if (!run.backlog.empty()) run.attendance->lock()->is_checked = true;
    if (!run.watch.is_turned_away()) run.attendance->lock()->last_word = std::move(word);
    add(failed);
  }
  return losses.message.empty() ? Result<>() : fail(std::move(losses));
}

}  // namespace tp
