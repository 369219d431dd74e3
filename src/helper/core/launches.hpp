// Tells launches apart and names their runs, in the store, so that each has a run of its own. Every call
// with a store blocks.
#pragma once

#include <variant>

#include "common/async/rpc.hpp"
#include "common/env/network.hpp"
#include "common/protocol/find_run.hpp"
#include "common/store/store.hpp"

namespace tp {

struct Placing {
  uint64_t launch = 0;  // Among those with one mark, counted from 0.
  bool is_first = false;
  MSGPACK_DEFINE(launch, is_first)
};

struct PlacedRun {
  Placing placing;
  std::string run;
  bool is_new = false;     // This request has given the launch its run.
  bool has_rival = false;  // In place of all that: see FoundRun.
};

// From the helper that has given a launch its run to the elders, so that late ranks find the run while the
// store is down. It is sent once, and kept in memory.
struct LaunchNews {
  static constexpr uint16_t kType = 87;
  FindRun request;
  std::string user;
  uint64_t launch = 0;
  std::string run;
  MSGPACK_DEFINE(request, user, launch, run)
};

using LaunchMark = std::pair<RunId, std::string>;  // With the user.

struct Silence {
  LaunchMark mark;
  uint64_t launch = 0;
  uint64_t ms = 0;  // At least the time since it was last alive.
  MSGPACK_DEFINE(mark, launch, ms)
};

struct KnownLaunches {
  std::vector<LaunchNews> news;
  std::vector<Silence> silences;  // For when the helper of a launch's stamp has gone.
  MSGPACK_DEFINE(news, silences)
};

// What another helper knows of the newest launch with a mark.
struct AskLaunches {
  static constexpr uint16_t kType = 93;
  using Reply = KnownLaunches;
  std::optional<LaunchMark> mark;  // Or else every mark, for a new elder.
  MSGPACK_DEFINE(mark)
};

// The newest launch with a mark has no seat for a machine, which may or may not belong to it.
struct Doubt {
  uint64_t launch = 0;
  std::optional<Stamp> alive;  // Its latest sign of life.
};

// A machine would join the newest launch, but an earlier one lacks it too. Heads of one name can give one
// mark to launches that live at once.
struct Rival {
  uint64_t launch = 0;
  Stamp alive;
};

using Finding = std::variant<PlacedRun, Doubt, Rival>;

// Of the time since a machine's ranks were started.
struct Evidence {
  std::optional<uint64_t>
      overlapping;                    // This launch has been alive in it. Nothing else lets the machine join.
  std::optional<uint64_t> long_over;  // This one has been silent since long before.
  std::optional<uint64_t>
      ended_rival;  // This one has been silent for all of it, and for longer than the living are.
  bool operator==(const Evidence&) const = default;
};

// By the stopwatch if both stamps are of one helper, and otherwise by the time of day.
double ms_between(const Stamp& alive, const Stamp& present);
bool is_long_over(const Stamp& alive, const Stamp& present, Duration age_of_machine);

Result<Finding> find_run(Store& store, const FindRun& request, const Principal& who,
                         const Evidence& evidence);
// The same, from news of the request's mark. Empty unless the request is from that launch.
std::optional<PlacedRun> recall(const LaunchNews& news, const FindRun& request,
                                std::optional<uint64_t> overlapping);
Result<> note_life(Store& store, const RunId& mark, uint64_t launch, const Stamp& alive);

}  // namespace tp
