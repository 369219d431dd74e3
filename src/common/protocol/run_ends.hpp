// How a job that appends learns where its simulation has got to, with no need to read the store.
#pragma once

#include "common/format/run_id.hpp"

namespace tp {

struct RunEnd {
  RunId id;
  bool is_open = false;         // So it may have complete steps that are not published yet.
  std::optional<int64_t> last;  // The number of its last published step, even if that is deleted.
  bool operator==(const RunEnd&) const = default;
  MSGPACK_DEFINE(id, is_open, last)
};

// To any helper. It gives a simulation's runs from the newest back to the first that has published a step.
struct ListRunEnds {
  static constexpr uint16_t kType = 160;
  using Reply = std::vector<RunEnd>;
  std::string name;
  std::string after;        // If the simulation has this run, no older one is given.
  bool may_be_new = false;  // A simulation that the store lacks has no runs, and is no error.
  auto operator<=>(const ListRunEnds&) const = default;
  MSGPACK_DEFINE(name, after, may_be_new)
};

}  // namespace tp
