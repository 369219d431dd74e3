// Long work in the store.
#pragma once

#include <atomic>

#include "common/store/forwarding_store.hpp"
#include "helper/node/node.hpp"

namespace tp::upkeep {

// Shows that blocking work moves, and makes it fail once nobody waits for it.
class WatchedStore final : public ForwardingStore {
 public:
  void stand_before(Store& store) { store_ = &store; }
  void abandon() { is_abandoned_ = true; }
  bool was_called() { return was_called_.exchange(false); }

 private:
  [[nodiscard]] Result<Store*> target() const override {
    was_called_ = true;
    if (is_abandoned_) return fail(Code::kUnavailable, "the helper is stopping");
    return store_;
  }

  Store* store_ = nullptr;
  mutable std::atomic<bool> was_called_ = false;
  std::atomic<bool> is_abandoned_ = false;
};

// Work for a caller, who hears heartbeats unless the store hangs here: it has had no call for `longest_call`.
class Job {
 public:
  Job(Node& node, Caller caller, Lane lane, Duration longest_call = kLongestStoreCall)
      : node_(node), lane_(lane), longest_call_(std::min(longest_call, kLongestStoreCall)) {
    scope_.spawn(beat(std::move(caller)));
  }
  ~Job() { store_->abandon(); }

  [[nodiscard]] Store& store() const { return *store_; }
  [[nodiscard]] bool hangs() const { return moved_ && node_.loop.now() > *moved_ + longest_call_; }

  // `work` must own all that it uses, but for store().
  template <class Work>
  Task<std::invoke_result_t<Work>> run(Work work) {
    moved_ = node_.loop.now();
    const auto done = node_.in_store(lane_, [store = store_, work](Store& real) {
      store->stand_before(real);
      return work();
    });
    auto outcome = co_await done;
    moved_.reset();
    co_return outcome;
  }

 private:
  static constexpr Duration kBeat = 1s;
  static constexpr Duration kLongestStoreCall = 60s;

  Task<> beat(Caller caller) {
    for (;;) {
      co_await sleep(node_.loop, kBeat);
      if (store_->was_called() && moved_) moved_ = node_.loop.now();
      if (!hangs()) caller.report_progress(0);
    }
  }

  Node& node_;
  Lane lane_;
  Duration longest_call_;
  std::shared_ptr<WatchedStore> store_ = std::make_shared<WatchedStore>();
  std::optional<Instant> moved_;  // While it blocks.
  Scope scope_;
};

}  // namespace tp::upkeep
