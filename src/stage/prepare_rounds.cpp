#include "stage/prepare_rounds.hpp"

namespace tp {
namespace {

constexpr Duration kPrepareTime = 1s;

}  // namespace

Task<Result<Decision>> PrepareRounds::prepare(const Offer& offer, std::function<bool()> is_wanted) {
  if (jam_.is_shared()) co_await jam_.passed();
  Result<Decision> decision = co_await run_round(offer);
  while (!decision && !decision.error().permanent() && jam_.is_shared() && is_wanted()) {
    co_await jam_.passed();
    decision = co_await run_round(offer);
  }
  co_return decision;
}

Task<Result<Decision>> PrepareRounds::run_round(const Offer& offer) {
  const Instant began = node_.loop.now();
  std::shared_ptr<void> round = rounds_;
  Scope watching;
  watching.spawn(jam_.watch_round(offer.block.run));
  const Result<Decision> decision =
      co_await proposer_.prepare(offer.block, offer.digest, began + kPrepareTime);
  round.reset();
  if (decision) {
    limit_.note_round(began, node_.loop.now(), gate_.waiting() > 0);
    node_.pace.note_round(node_.loop.now() - began);
  }
  gate_.pump();
  co_return decision;
}

}  // namespace tp
