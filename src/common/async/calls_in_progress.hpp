// Bounds the memory and timers that received calls hold.
#pragma once

#include <atomic>
#include <memory>
#include <unordered_map>

#include "common/env/network.hpp"

namespace tp {

class CallsInProgress {
 public:
  static constexpr size_t kMostOnALink = 32'768;
  static constexpr size_t kMostInAll = 131'072;  // Two for each link that a helper can have.
  static constexpr size_t kBytesOfACall = 4096;  // A longer head counts as more calls.

  // The call counts until the last copy of this is destroyed, which may be on any thread and at any time.
  using Place = std::shared_ptr<void>;

  // kUnavailable if the link is at its limit. The limit in all holds back only ranks' calls, so that no user
  // can stop the helper's ledgers and copies.
  Result<Place> admit(LinkId link, size_t head_bytes, bool is_ranks);
  // The link is closed. Its calls go on counting in all.
  void forget(LinkId link) { on_link_.erase(link); }

 private:
  using Count = std::shared_ptr<std::atomic<size_t>>;
  class Share;

  std::unordered_map<LinkId, Count> on_link_;
  Count in_all_ = std::make_shared<std::atomic<size_t>>(0);
};

}  // namespace tp
