// Whether the first incomplete step of a run will stay so, and how to say it. Any rank may send any block at
// any time, so a missing block alone proves nothing. No I/O.
#pragma once

#include "writer/launcher.hpp"
#include "writer/trail.hpp"

namespace tp {

struct Gap {
  const Declaration& declaration;
  const Launch& launch;
  const Trail& trail;
  const RunProgress& progress;

  // This process has passed the step by.
  [[nodiscard]] bool was_skipped() const;
  // For a process that has left the run. `seated`: it has vouched for its seat in the launch.
  [[nodiscard]] bool is_final_after_leaving(bool seated) const;
  // The step is begun, or a later one is, by this process or another. `end` is past the process's last.
  [[nodiscard]] bool is_open(StepIndex end) const;
  // For a process that has left for good, `stay` after it came: nobody is at work on the step, though another
  // program may yet be.
  [[nodiscard]] bool is_suspect_after_leaving(bool is_exiting, Duration stay) const;
  // For one that waits to save a step which lies too far beyond this one, and has no thread left to send it.
  // `has_no_more`: nor will it get one.
  [[nodiscard]] bool is_deadlock(bool has_no_more) const;

  // Such as: step 2 of jet/7 has no blocks, and this process went on with step 3.
  [[nodiscard]] std::string describe() const;
  // The same, with the consequence and the remedy.
  [[nodiscard]] Error error() const;

 private:
  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] bool is_lacking(const StepSlot& block) const;
  [[nodiscard]] LaunchRoll own_roll() const;
  [[nodiscard]] bool launch_is_all() const;
  [[nodiscard]] bool is_launch_s_part() const;
  [[nodiscard]] bool is_abandoned() const;
  [[nodiscard]] bool all_have_skipped_it(bool seated) const;
};

}  // namespace tp
