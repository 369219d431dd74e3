#include "helper/core/store_gate.hpp"

namespace tp {

Result<Store*> StoreGate::target() const {
  if (open_) return &store_;
  return fail(Code::kUnavailable, "this helper has yet to show another that they have the same store");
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
