// Asks holders to write their records of a step.
#pragma once

#include "helper/ledger/messages.hpp"
#include "helper/node/node.hpp"
#include "helper/publish/shard_calls.hpp"
#include "helper/publish/writing_patience.hpp"

namespace tp {

struct FlushOrder {
  Address address;
  Flush request;
};

struct Flushed {
  std::vector<HelperId> unheard;  // They refused, or were silent.
  std::map<HelperId, std::vector<PackWord>> packs;
};

class Flusher {
 public:
  enum class OnLag : uint8_t { kWait, kLeave };

  Flusher(Node& node, size_t least_for_a_round)
      : node_(node), least_for_a_round_(least_for_a_round), patience_(node.loop, node.rpc) {}

  // Fewer records than this might make too many files, if they were written apart from the rest of a step.
  [[nodiscard]] size_t least_for_a_round() const { return least_for_a_round_; }
  // Asks for each block from the first of its holders that is neither known to be away nor in `failed`.
  // One that has lately been far slower than all others comes last. `votes` are in slot order.
  [[nodiscard]] std::vector<FlushOrder> plan(const StepName& step, std::span<const Vote* const> votes,
                                             const std::set<HelperId>& failed, Need need) const;
  // With kLeave, it may end before one that has come to be passed over has answered. The caller then plans
  // again.
  Task<Flushed> flush(std::vector<FlushOrder> orders, OnLag on_lag = OnLag::kWait);
  // Null if it has left, restarted, lost its lease or been forgotten.
  [[nodiscard]] const HelperEntry* holder(Incarnation incarnation) const;

  // For a helper that is known to be slow with the store.
  void pass_over(const HelperId& helper) { laggard_ = {helper, 2, node_.loop.now()}; }
  [[nodiscard]] bool passes_one_over() const { return lags(laggard_.helper); }
  // That the holders write to.
  ShardCalls& shards() { return shards_; }

 private:
  struct Outcome {
    HelperId helper;
    Result<Flush::Reply> answer;
  };
  // The helper that has held up the last rounds alone.
  struct Laggard {
    HelperId helper;
    int rounds = 0;
    Instant last;
  };
  // The longest that a round has lately waited for more than one helper.
  struct Pace {
    Duration took{0};
    Instant when;
  };

  Task<std::optional<Outcome>> await_last(Inbox<Outcome> outcomes, HelperId helper, Instant began,
                                          bool has_others, OnLag on_lag);
  Task<> ask(FlushOrder order, Inbox<Outcome> outcomes);
  [[nodiscard]] bool lags(const HelperId& helper) const;

  Node& node_;
  size_t least_for_a_round_;
  WritingPatience patience_;
  Laggard laggard_;
  Pace pace_;
  ShardCalls shards_{node_, Lane::kPublish};
};

}  // namespace tp
