// While the store is down, an append goes on with its open run. Only the store can tell whether another pool,
// or a writer without ADIOS2, has begun the simulation anew, so that the appended steps are superseded. So
// the store is asked until it answers, and such an answer, or none, fails the process at its exit.
#pragma once

#include "rank/writer/writer.hpp"

namespace tp::capi {

// Whether a run after this one has published a step, or may yet.
bool has_successor(const std::vector<RunEnd>& newest_first, const RunId& run);

// Of one connection, which the ADIOS2 engine uses for one run. Thread-safe, and it must outlive the Writer.
class BlindAppends {
 public:
  void note(Writer& writer, const RunId& run);
  // Waits until they are checked.
  void settle(Duration limit);

 private:
  void ask(Writer& writer, const RunId& run);

  std::mutex mutex_;
  std::condition_variable checked_;
  std::optional<RunId> unchecked_;
  bool has_another_ = false;  // Since the question was put, so its answer may be too old.
};

}  // namespace tp::capi
