// A member answers a resend from the digests that it remembers, without the store. But a store that is taken
// over may be a backup that lacks those steps, and a resend to one of them must not be answered SAVED.
//
// So a take-over empties the memory. News of such a step may still be on its way, for any length of time, so
// from then on the helper remembers a step only once it has itself seen it in the store.
#pragma once

#include "helper/node/digest_memory.hpp"
#include "helper/node/node.hpp"

namespace tp {

class RecentDigests {
 public:
  explicit RecentDigests(Node& node);

  // These two are as in DigestMemory.
  void note(const StepName& step, std::vector<BlockDigest> blocks);
  void note_latest(const StepName& step, const Digest& first);
  void note_take_over();

  [[nodiscard]] std::optional<Digest> latest(const StepName& step) const { return memory_.latest(step); }
  void forget_latest(const RunId& run) { memory_.forget_latest(run); }
  void forget(const RunId& run) { memory_.forget(run); }

 private:
  Task<> once_seen_in_store(StepName step, std::function<void()> remember);

  Node& node_;
  DigestMemory memory_;
  uint64_t take_overs_ = 0;  // That this process has heard of.
  size_t looks_ = 0;         // Under way.
  Scope scope_;
};

}  // namespace tp
