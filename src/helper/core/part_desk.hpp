// Answers FindParts. It asks the parts' holders, and looks further only for those that none vouches for.
#pragma once

#include "common/protocol/find_parts.hpp"
#include "helper/core/seat_desk.hpp"
#include "helper/hold/presence.hpp"
#include "helper/publish/shard_calls.hpp"

namespace tp {

class PartDesk {
 public:
  PartDesk(Node& node, Presence& presence, SeatDesk::Admit admit);

 private:
  class Search;

  Task<> answer(FindParts request, Caller caller);

  Node& node_;
  Presence& presence_;
  SeatDesk::Admit admit_;
  ShardCalls shards_{node_, Lane::kControl};
  Scope scope_;
};

}  // namespace tp
