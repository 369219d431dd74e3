// The run that stands for a file that is open for writing.
#pragma once

#include <tidepool/tidepool.hpp>

#include "internals.hpp"
#include "settings.hpp"

namespace tp::adios {

// Each opening of a file is a run of its own, whose name every rank computes alike. One that writes anew
// begins at step 0, and so replaces the earlier runs in the simulation's timeline. One that appends begins
// after them.
class Output {
 public:
  // Counts one more opening of this simulation by these members. Each of them has had a part in all of those.
  static uint64_t count(const Settings& settings, const Opening& opening);

  Output(const Settings& settings, const Opening& opening, bool appends);
  Output(const Output&) = delete;
  Output& operator=(const Output&) = delete;
  ~Output();

  [[nodiscard]] int64_t next_step() const;
  // As the step's note has it.
  [[nodiscard]] std::string file() const;
  // Uses the number up even if the step fails, so that this writer stays in step with the others.
  tidepool::StepWriter begin_step();
  // Waits until every step is saved.
  void close();

  struct History;

 private:
  std::shared_ptr<History> history_;
  bool finishes_;
};

}  // namespace tp::adios
