#include "helper/core/store_gate.hpp"

#include "helper/ledger/chain.hpp"

namespace tp {
namespace {

// A job goes by one opening of a run from its first look to its end.
thread_local std::map<RunId, Opening>* openings_of_job = nullptr;

}  // namespace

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
  Opening opening = openings_.contains(run) ? openings_.at(run) : Opening();
  lock.unlock();
  if (openings_of_job != nullptr) opening = openings_of_job->try_emplace(run, opening).first->second;
  return is_earlier_copy(*this, run, opening).and_then([&](bool is_copy) {
    return is_copy ? fail(removed_error(run)) : Result<>();
  });
}

void HeldWorkers::run(Lane lane, std::function<void()> work, std::function<void()> done) {
  work = [openings = std::make_shared<std::map<RunId, Opening>>(), job = std::move(work)] {
    openings_of_job = openings.get();
    const std::shared_ptr<void> end(nullptr, [](void* /*nothing*/) { openings_of_job = nullptr; });
    job();
  };
  done = [gate = gate_, then = std::move(done)] { then(); };
  if (released_) return workers_.run(lane, std::move(work), std::move(done));
  held_.push_back({lane, std::move(work), std::move(done)});
}

void HeldWorkers::release() {
  released_ = true;
  for (Job& job : std::exchange(held_, {})) workers_.run(job.lane, std::move(job.work), std::move(job.done));
}

}  // namespace tp
