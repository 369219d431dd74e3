// What `tidepool rm` does, in its own process or in a helper's.
#pragma once

#include "common/protocol/access.hpp"
#include "results/reader/reader.hpp"

namespace tp {

struct RemovalHooks {
  // A full store cannot show it.
  std::function<bool(const RunId&)> is_closed_in_pool;
  // Is asked before anything of a run changes.
  std::function<Result<>(const Run&)> permit = [](const Run& /*run*/) { return Result<>(); };
};

Result<Printout> remove_as_ordered(const Reader& reader, const RemoveResults& order,
                                   const RemovalHooks& hooks);

}  // namespace tp
