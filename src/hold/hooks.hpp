// What a depot needs of the send path.
#pragma once

#include "async/task.hpp"
#include "format/record.hpp"
#include "protocol/names.hpp"

namespace tp {

struct DepotHooks {
  // Syncs these records of one step on `copies` helpers other than this one and `besides`, within a few
  // seconds, and tells them placed(): with this helper as packer if `keeps`, or else one of them. Gives the
  // new holders.
  std::function<Task<Result<Holders>>(std::vector<Record>, size_t copies, Holders besides, bool keeps)>
      copy_elsewhere;
  std::function<bool()> intake_is_busy;  // Blocks are streaming in right now.
};

}  // namespace tp
