// What must come about once the faults allow it. Each check waits for a time, and then fails the run.
#pragma once

#include "scene.hpp"

namespace tp::sim {

class Ending {
 public:
  explicit Ending(Scene& scene) : scene_(scene), history_(scene.history) {}

  Task<> every_send_ends(Duration within);
  Task<> complete_steps_are_published(Duration within);
  // Also sends those blocks again.
  Task<> destroyed_blocks_are_reported();
  Task<> drains_finish();
  Task<> garbage_goes();
  // With every journal empty, `salvage` must find them.
  void unpublished_blocks_are_in_the_store();

 private:
  using Obstacle = std::optional<std::string>;

  Task<> eventually(const char* check, Duration within, Obstacle (Ending::*obstacle)());
  Obstacle unfinished_rank();
  Obstacle unpublished_step();
  Obstacle unfinished_drain();
  Obstacle garbage();
  Task<> remove_entry(const Host& host);
  [[nodiscard]] bool has_complete_step(const RunFacts& run) const;
  Task<> repair(const RunFacts& run);

  Scene& scene_;
  History& history_;
};

}  // namespace tp::sim
