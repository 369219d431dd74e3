// Opens runs in the pool. Ranks that ask at the same time, with the same declaration, share one call.
#pragma once

#include "rank/uplink/messages.hpp"
#include "rank/uplink/pool_calls.hpp"

namespace tp {

class Opens {
 public:
  Opens(Loop& loop, PoolCalls& calls) : loop_(loop), calls_(calls) {}

  // Retries until the timeout, unless the pool refuses the run for good.
  Task<Result<Joined>> open(std::shared_ptr<const Declaration> declaration, Duration timeout,
                            bool awaits_store);
  // For a run that a helper no longer knows. Nobody waits for it.
  void reopen(const Declaration& declaration) { share_call(declaration, kMemory, false); }

 private:
  Inbox<Result<Joined>> share_call(const Declaration& declaration, Duration timeout, bool awaits_store);
  Task<> call(Declaration declaration, Duration timeout, bool awaits_store);

  Loop& loop_;
  PoolCalls& calls_;
  // By declaration, and by whether they await the store.
  std::map<std::pair<std::string, bool>, std::vector<Inbox<Result<Joined>>>> waiting_;
  Scope scope_;
};

}  // namespace tp
