// How a job that appends learns where its simulation has got to, with no need to read the store, and how a
// job tells its consumers which run it writes.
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

// To any helper: the first step, in the timeline of the runs before one, that came from an ADIOS2 file. Of
// several runs with such a step, the newest counts. Deleted steps count too.
struct FindFile {
  static constexpr uint16_t kType = 161;
  struct Reply {
    std::optional<int64_t> number;
    bool has_paths = false;  // If there is none: the timeline's last run notes the paths of its files.
    MSGPACK_DEFINE(number, has_paths)
  };
  std::string name;
  std::string before;
  std::string path;
  auto operator<=>(const FindFile&) const = default;
  MSGPACK_DEFINE(name, before, path)
};

// To any helper, which goes on trying to store the note. It answers at once, since a late answer would have
// it taken for faulty.
struct NoteJob {
  static constexpr uint16_t kType = 162;
  using Reply = bool;  // The store has it.
  RunId run;
  uint64_t job = 0;
  auto operator<=>(const NoteJob&) const = default;
  MSGPACK_DEFINE(run, job)
};

}  // namespace tp
