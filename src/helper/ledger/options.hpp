#pragma once

#include "common/env/loop.hpp"

namespace tp {

struct LedgerOptions {
  // A ledger that no sender has wanted for this long is parked, and as long afterwards its run leaves etcd.
  Duration idle_time = 60s;
  size_t page_votes = 4096;  // In one message of a handover.
  // The helper's folder drew its id at random. So once that is deleted, nobody answers in its name.
  bool id_is_drawn = false;
};

}  // namespace tp
