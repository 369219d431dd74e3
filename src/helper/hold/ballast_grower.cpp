#include "helper/hold/ballast_grower.hpp"

#include "common/store/ballast.hpp"
#include "helper/hold/if_up.hpp"
#include "helper/hold/pack_rules.hpp"
#include "helper/node/spread.hpp"

namespace tp {
namespace {

constexpr Duration kWishLasts = 2s;  // A pack that waits asks again well within that.
constexpr Duration kWishPatience = 1s;
constexpr Duration kSlowPiece = 1s;
constexpr Duration kLongestPiece = 30s;  // Then its mount may hang, and it counts as a grower no longer.
constexpr Duration kPacksFirst = 200ms;  // At most, before each piece.
constexpr Duration kPackingPoll = 20ms;

}  // namespace

BallastGrower::BallastGrower(Node& node, std::function<bool()> is_packing, std::function<void()> on_grown)
    : node_(node), is_packing_(std::move(is_packing)), on_grown_(std::move(on_grown)) {
  node_.serve(this, &BallastGrower::on_grow);
}

// The same for all helpers, and more than may be faulty.
std::vector<Identity> BallastGrower::growers() const {
  const Directory& pool = node_.directory;
  std::vector<const Identity*> candidates;
  const auto add = [&](const HelperEntry& helper) {
    if (if_up(pool, helper.identity.incarnation) != nullptr) candidates.push_back(&helper.identity);
  };
  for (const HelperEntry* helper : pool.by_age()) add(*helper);
  if (candidates.empty()) {  // The pool stops, so no drainer can pass its packs on.
    for (const auto& [id, helper] : pool.helpers()) add(helper);
  }
  return spread_over_domains(candidates, pool.failures() + 1);
}

Task<Result<GrowBallast::Reply>> BallastGrower::ask(Address grower, uint64_t bytes) {
  const GrowBallast request{bytes};
  const Inbox<Answer<GrowBallast::Reply>> answers(node_.loop);
  node_.ask(grower, request, kWishPatience, answers);
  const Answer<GrowBallast::Reply> answer = co_await answers;
  co_return answer.result;
}

// A grower that is slow or finds no room may only have a bad mount, so the next is asked too. If they all
// are, it is the store, to which further writers would only add.
Task<Result<>> BallastGrower::wish(uint64_t bytes) {
  const std::vector<Identity> all = growers();
  bool is_growing = false;
  std::optional<Error> refusal;
  for (const Identity& grower : all) {
    const Result<GrowBallast::Reply> reply = co_await ask(grower.address, bytes);
    is_growing |= reply.has_value();
    if (reply && !reply->is_slow) break;
    if (!reply && (reply.error().code == Code::kNoSpace || reply.error().code == Code::kDenied))
      refusal = reply.error();
  }
  if (is_growing) co_return Result<>();
  if (refusal) co_return fail(*refusal);
  const Result<GrowBallast::Reply> own = co_await ask(node_.self.address, bytes);
  co_return own.map([](GrowBallast::Reply /*reply*/) {});
}

void BallastGrower::on_grow(const GrowBallast& request, const Caller& caller) {
  const Instant now = node_.loop.now();
  const Duration piece_has_taken = now - piece_began_.value_or(now);
  if (piece_has_taken > kLongestPiece) return caller.refuse({Code::kUnavailable, "the store is slow"});
  wishes_[request.bytes] = now;
  if (!std::exchange(is_growing_, true)) scope_.spawn(grow());
  const bool last_piece_tells = now - last_piece_ended_ < kWishLasts;
  if (last_piece_tells && !last_piece_) return caller.refuse(last_piece_.error());
  caller.reply(
      GrowBallast::Reply{piece_has_taken > kSlowPiece || (last_piece_tells && last_piece_was_slow_)});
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
    last_piece_was_slow_ = node_.loop.now() - *std::exchange(piece_began_, std::nullopt) > kSlowPiece;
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
