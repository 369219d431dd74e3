// A holder's side of a shared pack. SharedPacks is the writer's.
#pragma once

#include "async/turns.hpp"
#include "stage/holdings.hpp"
#include "stage/shared_packs.hpp"

namespace tp {

class PackSender {
 public:
  PackSender(Node& node, Holdings& holdings, WritingPatience& patience)
      : node_(node), holdings_(holdings), patience_(patience), read_back_(node.loop, 1) {}

  // Succeeds once the records are durable in the team's pack. `mine` must not be empty.
  Task<Result<>> send(StepName step, std::vector<HeldRef> mine, PackTeam team);

 private:
  Node& node_;
  Holdings& holdings_;
  WritingPatience& patience_;
  Turns read_back_;
};

}  // namespace tp
