#include "helper/core/view_check.hpp"

#include "helper/node/catch_up.hpp"

namespace tp {
namespace {

constexpr Duration kViewPatience = 1500ms;
constexpr Duration kPatienceAfterFailure = 200ms;  // Or an outage would slow down every look at the pool.

}  // namespace

Task<std::string> ViewCheck::doubt() {
  const uint64_t wanted = begun_ + 1;
  const Instant deadline = node_.loop.now() + (outcome_ ? kViewPatience : kPatienceAfterFailure);
  while (ended_ < wanted && node_.loop.now() < deadline) {
    if (begun_ == ended_) scope_.spawn(check());
    co_await checked_.until(deadline);
  }
  if (ended_ >= wanted && outcome_) co_return "";
  co_return fmt::format("helper {} cannot confirm it with etcd: {}", node_.self.id,
                        outcome_ ? "etcd is slow to answer" : outcome_.error().message);
}

Task<> ViewCheck::check() {
  ++begun_;
  outcome_ = co_await catch_up_with_etcd(node_);
  ++ended_;
  checked_.notify();
}

}  // namespace tp
