#include "rank/writer/attendance.hpp"

#include <pthread.h>

#include <map>
#include <mutex>

namespace tp {
namespace {

// Never destroyed, since a static pool may be freed at any stage of exit. One lock serves all runs, so that
// fork() can take it.
struct Attendances {
  static Attendances& all() {
    static auto& attendances = *new Attendances;
    return attendances;
  }
  Attendances() {
    const auto start_afresh = [] {
      all().by_run.clear();
      all().mutex.unlock();
    };
    if (pthread_atfork([] { all().mutex.lock(); }, [] { all().mutex.unlock(); }, start_afresh) != 0)
      throw std::bad_alloc();
  }

  std::mutex mutex;
  std::map<Digest, std::shared_ptr<Attendance>> by_run;
};

// As the library loads: a fork in the midst of a first use would leave the child waiting for ever.
[[gnu::constructor]] void prepare() { (void)Attendances::all(); }

}  // namespace

std::shared_ptr<Attendance> Attendance::of(const Digest& run) {
  const std::lock_guard lock(Attendances::all().mutex);
  std::shared_ptr<Attendance>& attendance = Attendances::all().by_run[run];
  if (!attendance) attendance = std::make_shared<Attendance>();
  return attendance;
}

std::vector<std::shared_ptr<const LastWord>> Attendance::take_last_words() {
  const std::lock_guard lock(Attendances::all().mutex);
  std::vector<std::shared_ptr<const LastWord>> words;
  for (const auto& [run, attendance] : Attendances::all().by_run) {
    State& state = attendance->state_;
    if (state.last_word && !state.is_checked && state.connections == 0)
      words.push_back(std::move(state.last_word));
  }
  return words;
}

std::unique_ptr<Attendance::State, void (*)(Attendance::State*)> Attendance::lock() {
  Attendances::all().mutex.lock();
  return {&state_, [](State* /*state*/) { Attendances::all().mutex.unlock(); }};
}

}  // namespace tp
