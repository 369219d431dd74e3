// A sender's word that its job still runs, however seldom it sends. Such a run keeps its ledger, so its next
// burst needs neither etcd nor the store.
#pragma once

#include "common/async/rpc.hpp"
#include "common/format/declaration.hpp"

namespace tp {

constexpr Duration kKeepOpenPeriod = 15s;  // On average.

// To any helper.
struct KeepOpen {
  static constexpr uint16_t kType = 85;
  using Reply = NoReply;
  static constexpr size_t kMostRuns = 1024;
  std::vector<RunId> runs;
  MSGPACK_DEFINE(runs)
};

}  // namespace tp
