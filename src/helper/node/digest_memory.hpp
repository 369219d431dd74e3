// The digests of the steps that this helper has lately seen published, so that a resend needs no store.
#pragma once

#include <deque>
#include <map>

#include "helper/node/entries.hpp"

namespace tp {

struct BlockDigest {
  Slot slot = 0;
  Digest digest;
  MSGPACK_DEFINE(slot, digest)
};

class DigestMemory {
 public:
  // A wider step would make a long message, and push out those of other runs.
  static constexpr size_t kWidestStep = size_t{1} << 15;

  // `blocks` are by slot.
  void note(const StepName& step, std::vector<BlockDigest> blocks) {
    const size_t weight = blocks.size() + kWeightOfStep;
    if (!blocks.empty() && blocks.front().slot == 0) note_latest(step, blocks.front().digest);
    if (blocks.empty() || blocks.size() > kWidestStep) return;
    const auto [place, is_new] = steps_.try_emplace(step, std::move(blocks));
    if (!is_new) return;
    by_age_.push_back(place);
    for (weight_ += weight; weight_ > kMostWeight; by_age_.pop_front()) {
      weight_ -= by_age_.front()->second.size() + kWeightOfStep;
      steps_.erase(by_age_.front());
    }
  }

  // The digest in slot 0 has a whole step's number, which writers need in order to go on. So that of a run's
  // latest step is kept until forget_latest().
  void note_latest(const StepName& step, const Digest& first) {
    auto& known = latest_[step.run];
    if (known.first <= step.step) known = {step.step, first};
  }
  void forget_latest(const RunId& run) { latest_.erase(run); }
  void forget(const RunId& run) {
    forget_latest(run);
    const auto first = steps_.lower_bound({run, 0});
    if (first == steps_.end() || first->first.run != run) return;
    std::erase_if(by_age_, [&](Steps::iterator step) { return step->first.run == run; });
    for (auto step = first; step != steps_.end() && step->first.run == run; step = steps_.erase(step))
      weight_ -= step->second.size() + kWeightOfStep;
  }
  [[nodiscard]] std::optional<Digest> latest(const StepName& step) const {
    const auto known = latest_.find(step.run);
    if (known == latest_.end() || known->second.first != step.step) return std::nullopt;
    return known->second.second;
  }

  // Of those slots. Empty if it does not know the step.
  [[nodiscard]] std::vector<BlockDigest> find(const StepName& step, std::span<const Slot> slots) const {
    if (const std::optional<Digest> first = latest(step); first && slots.size() == 1 && slots[0] == 0)
      return {{0, *first}};
    std::vector<BlockDigest> found;
    const auto known = steps_.find(step);
    if (known == steps_.end()) return found;
    for (const Slot slot : slots) {
      const auto block = std::ranges::lower_bound(known->second, slot, {}, &BlockDigest::slot);
      if (block != known->second.end() && block->slot == slot) found.push_back(*block);
    }
    return found;
  }

 private:
  using Steps = std::map<StepName, std::vector<BlockDigest>>;
  static constexpr size_t kMostWeight = size_t{1} << 18;  // In blocks: 6 MB.
  static constexpr size_t kWeightOfStep = 8;

  Steps steps_;
  std::map<RunId, std::pair<StepIndex, Digest>> latest_;
  std::deque<Steps::iterator> by_age_;
  size_t weight_ = 0;
};

}  // namespace tp
