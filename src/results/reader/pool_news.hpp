// A reader's line to a member of one run's ledger. It has no thread: it works only inside listen(). Whatever
// fails, it only has no news, and tries again.
#pragma once

#include "common/async/rpc.hpp"
#include "common/net/event_loop.hpp"
#include "common/pool/pool_file.hpp"
#include "common/protocol/news.hpp"

namespace tp {

class PoolNews {
 public:
  PoolNews(const PoolFile& pool, RunId run);

  // Returns when published() changes, or at `until`.
  void listen(Instant until);
  // How many steps the pool has published. Nothing while no member answers, so that no news means nothing.
  [[nodiscard]] std::optional<StepIndex> published() const { return published_; }

 private:
  void ask();
  void take(const Result<News>& news);

  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  std::unique_ptr<Network> network_;
  Rpc rpc_{*loop_, *network_};
  std::vector<Address> seeds_;
  RunId run_;
  std::vector<Address> to_ask_;  // The last comes first, and has the link.
  LinkId link_ = 0;
  uint32_t setbacks_ = 0;  // Since the last answer of a member.
  std::optional<StepIndex> published_;
};

}  // namespace tp
