// How a job that appends learns where its simulation has got to, with no need to read the store.
#pragma once

#include "common/format/run_id.hpp"

namespace tp {

struct RunEnd {
  RunId id;
  bool is_open = false;         // So it may have complete steps that are not published yet.
  bool is_closed = false;       // So `last` is final. An idle run is neither.
  std::optional<int64_t> last;  // The number of its last published step, even if that is deleted.
  bool operator==(const RunEnd&) const = default;
  MSGPACK_DEFINE(id, is_open, is_closed, last)
};

// To any helper. It gives a simulation's runs from the newest back to the first that has published a step.
struct ListRunEnds {
  static constexpr uint16_t kType = 160;
  using Reply = std::vector<RunEnd>;
  std::string name;
  std::string before;  // If not empty, only the runs that are older than this one count.
  auto operator<=>(const ListRunEnds&) const = default;
  MSGPACK_DEFINE(name, before)
};

// To any helper: the first step, in the timeline of the runs before one, in which a field has a given text as
// an attribute. Of several runs with such a step, the newest counts. A deleted step has no attributes, so a
// run may declare its first step's text too.
struct FindMarkedStep {
  static constexpr uint16_t kType = 161;
  struct Reply {
    std::optional<int64_t> number;
    bool is_last_marked = false;  // If there is none: the timeline's last step has some such text.
    MSGPACK_DEFINE(number, is_last_marked)
  };
  std::string name;
  std::string before;
  std::string field;
  std::string attribute;
  std::string text;
  std::string declared;  // The run's attribute that may list the text.
  auto operator<=>(const FindMarkedStep&) const = default;
  MSGPACK_DEFINE(name, before, field, attribute, text, declared)
};

}  // namespace tp
