#pragma once

#include "common/base/result.hpp"
#include "common/env/loop.hpp"

namespace tp {

struct LedgerOptions {
  // A ledger that no sender has wanted for this long is parked, and as long afterwards its run leaves etcd.
  Duration idle_time = 60s;
  size_t page_votes = 4096;  // In one message of a handover.
  uint64_t folder_id = 0;    // As in Identity.
  // Makes sure that no later start has that number, and blocks. Null in a folder that has never been a
  // member, and so cannot have lost a ledger.
  std::function<Result<>()> renew_folder_id;
  // True from a boot until no twin of its folder has answered through the store.
  std::function<bool()> may_be_a_clone = [] { return false; };
};

}  // namespace tp
