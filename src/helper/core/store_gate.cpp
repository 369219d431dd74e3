#include "helper/core/store_gate.hpp"

#include "common/protocol/cause.hpp"
#include "helper/ledger/chain.hpp"

namespace tp {

Result<Store*> StoreGate::target() const {
  if (open_) return &store_;
  const std::scoped_lock lock(mutex_);
  const char* const unproved = "this helper has yet to show another that they have the same store";
  return fail({Code::kUnavailable, trouble_.empty() ? unproved : trouble_, WaitCause::kStoreFails});
}

void StoreGate::set_trouble(std::string trouble) {
  const std::scoped_lock lock(mutex_);
  trouble_ = std::move(trouble);
}

void StoreGate::follow(const RunId& run, RunRef entry) {
  const std::scoped_lock lock(mutex_);
  runs_.erase(run);
  if (entry) runs_.emplace(run, std::move(entry));
}

Result<> StoreGate::check_copy(const RunId& run) {
  std::unique_lock lock(mutex_);
  const RunRef entry = runs_.contains(run) ? runs_.at(run) : nullptr;
  lock.unlock();
  const bool is_at_work = entry && (!entry->ledger.parked() || entry->ledger.number == 0);
  return (is_at_work ? has_opening(*this, run, entry->ledger).map(std::logical_not())
                     : is_outdated(*this, run))
      .and_then([&](bool is_other) { return is_other ? fail(removed_error(run)) : Result<>(); });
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
