#include "helper/core/store_gate.hpp"

#include "helper/ledger/chain.hpp"

namespace tp {

Result<Store*> StoreGate::target() const {
  if (open_) return &store_;
  return fail(Code::kUnavailable, "this helper has yet to show another that they have the same store");
}

void StoreGate::set_opening(const RunId& run, const Opening& opening) {
  const std::scoped_lock lock(mutex_);
  openings_.erase(run);
  if (opening.is_resumption()) openings_.emplace(run, opening);
}

Result<> StoreGate::check_copy(const RunId& run) {
  std::unique_lock lock(mutex_);
  const Opening opening = openings_.contains(run) ? openings_.at(run) : Opening();
  lock.unlock();
  return is_earlier_copy(*this, run, opening).and_then([&](bool is_copy) {
    return is_copy ? fail(removed_error(run)) : Result<>();
  });
}

void HeldWorkers::run(Lane lane, std::function<void()> work, std::function<void()> done) {
  done = [gate = gate_, then = std::move(done)] { then(); };
  if (released_) return workers_.run(lane, std::move(work), std::move(done));
  held_.push_back({lane, std::move(work), std::move(done)});
}

void HeldWorkers::release() {
  released_ = true;
  for (Job& job : std::exchange(held_, {})) workers_.run(job.lane, std::move(job.work), std::move(job.done));
}

}  // namespace tp
