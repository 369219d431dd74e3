#include "rank/writer/presence.hpp"

#include <pthread.h>

#include <map>
#include <mutex>

namespace tp {
namespace {

// Never destroyed, since a static pool may be freed at any stage of exit. One lock serves all runs, so that
// fork() can take it.
struct Presences {
  static Presences& all() {
    static auto& presences = *new Presences;
    return presences;
  }
  Presences() {
    const auto start_afresh = [] {
      all().by_run.clear();
      all().mutex.unlock();
    };
    if (pthread_atfork([] { all().mutex.lock(); }, [] { all().mutex.unlock(); }, start_afresh) != 0)
      throw std::bad_alloc();
  }

  std::mutex mutex;
  std::map<Digest, std::shared_ptr<Presence>> by_run;
};

// As the library loads: a fork in the midst of a first use would leave the child waiting for ever.
[[gnu::constructor]] void prepare() { (void)Presences::all(); }

}  // namespace

std::shared_ptr<Presence> Presence::of(const Digest& run) {
  const std::lock_guard lock(Presences::all().mutex);
  std::shared_ptr<Presence>& presence = Presences::all().by_run[run];
  if (!presence) presence = std::make_shared<Presence>();
  return presence;
}

std::vector<std::shared_ptr<const LastWord>> Presence::take_last_words() {
  const std::lock_guard lock(Presences::all().mutex);
  std::vector<std::shared_ptr<const LastWord>> words;
  for (const auto& [run, presence] : Presences::all().by_run) {
    State& state = presence->state_;
    if (state.last_word && !state.is_checked && state.connections == 0)
      words.push_back(std::move(state.last_word));
  }
  return words;
}

std::unique_ptr<Presence::State, void (*)(Presence::State*)> Presence::lock() {
  Presences::all().mutex.lock();
  return {&state_, [](State* /*state*/) { Presences::all().mutex.unlock(); }};
}

}  // namespace tp
