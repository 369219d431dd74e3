#include "helper/publish/finished_holders.hpp"

#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

constexpr size_t kLeastPart = 8;

Incarnation packer_of(const Vote& vote) {
  return vote.holders.empty() ? Incarnation{} : vote.holders.front();
}

}  // namespace

std::vector<const Vote*> FinishedHolders::take(std::span<const Vote> votes) {
  const std::vector<const Vote*> left = rest(votes);
  std::map<Incarnation, size_t> before = std::exchange(waiting_, {});
  for (const Vote* vote : left) ++waiting_[packer_of(*vote)];
  std::vector<const Vote*> finished;
  for (const Vote* vote : left) {
    const size_t waiting = waiting_[packer_of(*vote)];
    if (waiting == before[packer_of(*vote)] && waiting >= std::min(least_, kWorthAFile))
      finished.push_back(vote);
  }
  // While nearly all holders are still getting blocks, a lull at a few is likely to be chance.
  if (finished.size() < least_ || finished.size() * kLeastPart < left.size()) return {};
  for (const Vote* vote : finished) {
    taken_.insert(vote->slot);
    waiting_.erase(packer_of(*vote));
  }
  return finished;
}

std::vector<const Vote*> FinishedHolders::rest(std::span<const Vote> votes) const {
  std::vector<const Vote*> left;
  for (const Vote& vote : votes) {
    if (!taken_.contains(vote.slot)) left.push_back(&vote);
  }
  return left;
}

}  // namespace tp
