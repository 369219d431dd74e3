#include "helper/hold/ballast_grower.hpp"

#include "common/store/ballast.hpp"
#include "helper/hold/if_up.hpp"
#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

constexpr Duration kWishLasts = 2s;  // A pack that waits asks again well within that.
constexpr Duration kWishPatience = 1s;
constexpr Duration kLongestPiece = 30s;  // Then its mount may hang, and the next helper is asked.
constexpr Duration kPacksFirst = 200ms;  // At most, before each piece.
constexpr Duration kPackingPoll = 20ms;

}  // namespace

BallastGrower::BallastGrower(Node& node, std::function<bool()> is_packing, std::function<void()> on_grown)
    : node_(node), is_packing_(std::move(is_packing)), on_grown_(std::move(on_grown)) {
  node_.serve(this, &BallastGrower::on_grow);
}

// The same for all helpers, but for the last: itself, in case the others are faulty.
std::vector<Address> BallastGrower::growers() const {
  const Directory& pool = node_.directory;
  std::vector<Address> growers;
  const auto add = [&](const HelperEntry& helper) {
    if (growers.size() <= pool.failures() && if_up(pool, helper.identity.incarnation) != nullptr)
      growers.push_back(helper.identity.address);
  };
  for (const HelperEntry* helper : pool.by_age()) add(*helper);
  if (growers.empty()) {  // The pool stops, so no drainer can pass its packs on.
    for (const auto& [id, helper] : pool.helpers()) add(helper);
  }
  if (std::ranges::count(growers, node_.self.address) == 0) growers.push_back(node_.self.address);
  return growers;
}

Task<Result<>> BallastGrower::wish(uint64_t bytes) {
  const GrowBallast request{bytes};
  const std::vector<Address> all = growers();
  Result<> outcome;
  for (const Address& grower : all) {
    const Inbox<Answer<NoReply>> answers(node_.loop);
    node_.ask(grower, request, kWishPatience, answers);
    const Answer<NoReply> answer = co_await answers;
    outcome = answer.result.map([](NoReply /*nothing*/) {});
    if (outcome || outcome.error().code == Code::kNoSpace || outcome.error().code == Code::kDenied) break;
  }
  co_return outcome;
}

void BallastGrower::on_grow(const GrowBallast& request, const Caller& caller) {
  const Instant now = node_.loop.now();
  if (piece_began_ && now - *piece_began_ > kLongestPiece)
    return caller.refuse({Code::kUnavailable, "the store is slow"});
  wishes_[request.bytes] = now;
  if (!std::exchange(is_growing_, true)) scope_.spawn(grow());
  const bool has_failed = !last_piece_ && now - last_piece_ended_ < kWishLasts;
  has_failed ? caller.refuse(last_piece_.error()) : caller.reply(NoReply());
}

Task<> BallastGrower::grow() {
  for (;;) {
    std::erase_if(wishes_, [this](const auto& wish) { return node_.loop.now() - wish.second > kWishLasts; });
    if (wishes_.empty()) break;
    for (const Instant until = node_.loop.now() + kPacksFirst; is_packing_() && node_.loop.now() < until;)
      co_await sleep(node_.loop, kPackingPoll);
    const uint64_t bytes = wishes_.rbegin()->first;
    piece_began_ = node_.loop.now();
    const Result<bool> is_whole =
        co_await node_.in_store(Lane::kBulk, grow_step_ballast, bytes, node_.loop.random());
    piece_began_.reset();
    last_piece_ = is_whole.map([](bool /*is_whole*/) {});
    last_piece_ended_ = node_.loop.now();
    if (is_whole == false) {
      on_grown_();
    } else {
      wishes_.erase(wishes_.begin(), wishes_.upper_bound(bytes));
    }
  }
  is_growing_ = false;
}

}  // namespace tp
