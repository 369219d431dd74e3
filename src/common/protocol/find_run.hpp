// How a rank learns its default run. The pool gives each launch a run that no other has. A mark that can
// recur holds a host's name and a port or process number, so launches with one mark seldom live at once.
#pragma once

#include "common/env/loop.hpp"
#include "common/protocol/names.hpp"

namespace tp {

// A launch's machines are taken to start within this time of each other.
constexpr Duration kLaunchSpread = 10min;
// Between two signs of life.
constexpr Duration kLongestFindPause = 8s;
constexpr Duration kSilenceOfTheEnded = kLongestFindPause + 2s;

// A reading of a helper's stopwatch, which is never set. Only a helper with the same one can tell how long
// ago it was: that helper, or another on its machine, until the machine restarts.
struct Stamp {
  Incarnation incarnation{};
  uint64_t ticks_ms = 0;
  int64_t unix_ms = 0;     // Never joins two machines. It only shows that a launch is long over.
  uint64_t stopwatch = 0;  // As in Loop.
  std::string host;
  MSGPACK_DEFINE(incarnation, ticks_ms, unix_ms, stopwatch, host)

  [[nodiscard]] bool has_stopwatch_of(const Stamp& other) const {
    return incarnation == other.incarnation || (stopwatch != 0 && stopwatch == other.stopwatch);
  }
};

struct GetStamp {
  static constexpr uint16_t kType = 89;
  using Reply = Stamp;
  MSGPACK_DEFINE()
};

// One machine's part in a launch.
struct Site {
  uint64_t machine = 0;  // Differs within a launch, and recurs in the next.
  uint64_t starter = 0;  // The process that started its ranks. It never recurs.
  uint64_t age_ms = 0;   // At most the time since that process began.
  Stamp alive;           // The rank has been given this, so its launch was alive after it.
  MSGPACK_DEFINE(machine, starter, age_ms, alive)
};

struct FoundRun {
  std::optional<std::string>
      run;  // Empty while the newest run with the mark may or may not be this launch's.
  bool is_first =
      false;  // This machine began the run. It asks again and again, to show that the launch lives.
  bool has_rival = false;  // It has no run only because an earlier launch may still live.
  MSGPACK_DEFINE(run, is_first, has_rival)
};

// To any helper. It is safe to repeat.
struct FindRun {
  static constexpr uint16_t kType = 86;
  using Reply = FoundRun;
  RunId mark;                // The simulation, and what all the launch's ranks know it by.
  std::string wish;          // The run's name, unless that is taken or another of its ranks has asked first.
  std::optional<Site> site;  // Given if an earlier launch may have had the mark.
  bool is_named = false;  // The rank keeps its wish, and only makes sure that no other takes a default run.
  MSGPACK_DEFINE(mark, wish, site, is_named)
};

}  // namespace tp
