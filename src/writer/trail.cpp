#include "writer/trail.hpp"

#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "writer/process.hpp"
#include "writer/threads.hpp"

namespace tp {
namespace {

// Never destroyed, since a static pool may be freed at any stage of exit. One lock serves all trails, so that
// fork() can take it.
struct Trails {
  static Trails& all() {
    static auto& trails = *new Trails;
    return trails;
  }
  Trails() {
    const auto start_afresh = [] {
      all().by_run.clear();
      all().mutex.unlock();
    };
    if (pthread_atfork([] { all().mutex.lock(); }, [] { all().mutex.unlock(); }, start_afresh) != 0)
      throw std::bad_alloc();
  }

  std::mutex mutex;
  std::map<std::pair<Digest, Digest>, std::shared_ptr<Trail>> by_run;
};

// As the library loads: a fork in the midst of a first use would leave the child waiting for ever.
[[gnu::constructor]] void prepare() { (void)Trails::all(); }

constexpr Duration kLately = 3s;

std::unique_lock<std::mutex> lock_trails() { return std::unique_lock(Trails::all().mutex); }

}  // namespace

std::shared_ptr<Trail> Trail::of(const Digest& pool, const Declaration& declaration) {
  const Digest run = digest_of(bytes_of(serialize(declaration)));
  const auto lock = lock_trails();
  std::shared_ptr<Trail>& trail = Trails::all().by_run[{pool, run}];
  if (!trail) trail = std::make_shared<Trail>();
  return trail;
}

bool Trail::Series::contains(uint64_t output) const {
  const auto next = ranges.upper_bound(output);
  return next != ranges.begin() && std::prev(next)->second > output;
}

std::optional<uint64_t> Trail::Series::slip() const {
  constexpr uint64_t kLeastSentForEachHole = 4;
  std::optional<uint64_t> first;
  uint64_t holes = 0;
  uint64_t end = 0;
  for (const auto& [from, to] : ranges) {
    if (from > end + 1) return std::nullopt;
    if (from > end && holes++ == 0) first = end;
    end = to;
  }
  const uint64_t sent = end - holes;
  const bool steady = sent > ranges.size() && (holes == 1 || sent >= kLeastSentForEachHole * holes);
  return steady ? first : std::nullopt;
}

void Trail::note(StepIndex step, Slot slot, uint32_t every) {
  const auto lock = lock_trails();
  checked_ = waited_ = false;
  if (threads_.try_emplace(gettid()).second && threads_.size() > forget_at_) forget_ended_threads();
  end_ = std::max(end_, step + 1);
  Series& series = series_.try_emplace(slot, Series{every, {}}).first->second;
  const uint64_t output = step / every;
  if (series.contains(output)) return;
  const auto next = series.ranges.extract(output + 1);
  const auto later = series.ranges.upper_bound(output);
  const bool extends = later != series.ranges.begin() && std::prev(later)->second == output;
  series.ranges[extends ? std::prev(later)->first : output] = next ? next.mapped() : output + 1;
}

void Trail::forget_ended_threads() {
  std::erase_if(threads_, [](const auto& thread) { return tgkill(getpid(), thread.first, 0) != 0; });
  forget_at_ = 2 * threads_.size();
}

void Trail::note_waiting(Instant now) {
  const auto lock = lock_trails();
  if (const auto thread = threads_.find(gettid()); thread != threads_.end()) thread->second = now;
  std::erase_if(waiters_, [&](const auto& waiter) { return now - waiter.second >= kLately; });
  waiters_[gettid()] = now;
}

bool Trail::is_process_stuck(Instant now) const {
  auto lock = lock_trails();
  const std::map<pid_t, Instant> waiters = waiters_;
  lock.unlock();
  const auto waits = [&](pid_t thread) {
    const auto waiter = waiters.find(thread);
    return waiter != waiters.end() && now - waiter->second < kLately;
  };
  const std::optional<std::vector<pid_t>> active = active_threads();
  return active && std::ranges::all_of(*active, waits);
}

bool Trail::all_threads_wait(Instant now) {
  const auto lock = lock_trails();
  forget_ended_threads();
  return std::ranges::all_of(threads_, [&](const auto& thread) { return now - thread.second < kLately; });
}

void Trail::join(Instant now) {
  const auto lock = lock_trails();
  checked_ = false;
  if (joins_++ == 0) first_joined_ = now;
  ++connections_;
}

void Trail::leave() {
  const auto lock = lock_trails();
  --connections_;
}

uint64_t Trail::connections() const {
  const auto lock = lock_trails();
  return connections_;
}

Instant Trail::first_joined() const {
  const auto lock = lock_trails();
  return first_joined_;
}

bool Trail::is_first_remark(StepIndex step) {
  const auto lock = lock_trails();
  return std::exchange(remarked_, step) != step;
}

bool Trail::is_first_notice(StepIndex step) {
  const auto lock = lock_trails();
  return std::exchange(noticed_, step) != step;
}

void Trail::note_waited() {
  const auto lock = lock_trails();
  waited_ = true;
}

bool Trail::has_waited() const {
  const auto lock = lock_trails();
  return waited_;
}

void Trail::note_checked() {
  const auto lock = lock_trails();
  checked_ = true;
  owed_.reset();
}

void Trail::owe(std::shared_ptr<const LastWord> word) {
  const auto lock = lock_trails();
  if (!checked_) owed_ = std::move(word);
}

std::vector<std::shared_ptr<const LastWord>> Trail::take_owed() {
  const auto lock = lock_trails();
  std::vector<std::shared_ptr<const LastWord>> words;
  for (const auto& [run, trail] : Trails::all().by_run) {
    if (trail->owed_ && trail->connections_ == 0) words.push_back(std::move(trail->owed_));
  }
  return words;
}

Visit Trail::next_visit(std::optional<Seat> seat) {
  const auto lock = lock_trails();
  if (seat) {
    seat->end = std::max(seat->end, end_);
    seat->returned = joins_ > (seat->exiting ? 2 : 1);  // The connection at exit does not count.
  }
  return {.writer = process_token(), .serial = ++visits_, .leaving = connections_ == 0, .seat = seat};
}

StepIndex Trail::end() const {
  const auto lock = lock_trails();
  return end_;
}

size_t Trail::slots() const {
  const auto lock = lock_trails();
  return series_.size();
}

size_t Trail::blocks_in(StepIndex step) const {
  const auto lock = lock_trails();
  return std::ranges::count_if(series_, [&](const auto& item) {
    return step % item.second.every == 0 && item.second.contains(step / item.second.every);
  });
}

bool Trail::has_any_of(const SlotSet& slots) const {
  const auto lock = lock_trails();
  return std::ranges::any_of(series_, [&](const auto& item) { return slots.contains(item.first); });
}

std::optional<StepIndex> Trail::resumed_after(StepIndex step, const SlotSet& among) const {
  const auto lock = lock_trails();
  for (const auto& [slot, series] : series_) {
    if (!among.contains(slot) || series.contains(step / series.every)) continue;
    const auto next = series.ranges.upper_bound(step / series.every);
    if (next != series.ranges.end()) return next->first * series.every;
  }
  return std::nullopt;
}

std::optional<StepSlot> Trail::slip() const {
  const auto lock = lock_trails();
  std::optional<StepSlot> first;
  for (const auto& [slot, series] : series_) {
    const std::optional<uint64_t> output = series.slip();
    if (output && (!first || *output * series.every < first->first)) first = {*output * series.every, slot};
  }
  return first;
}

}  // namespace tp
