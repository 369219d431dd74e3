#include "hold/depot.hpp"

namespace tp {

Depot::Depot(Node& node, Journal& journal, uint64_t disk_bytes, uint64_t cache_bytes, DepotHooks hooks)
    : node_(node),
      holdings_(node, journal, disk_bytes, cache_bytes),
      stripes_(node, journal),
      write_back_(node, holdings_, stripes_, std::move(hooks)),
      watch_(node, holdings_, write_back_) {}

std::function<void(Result<>)> Depot::admit(std::function<void(Result<>)> done) {
  const auto refusal = [](const char* why) {
    return Result<>(fail(Code::kUnavailable, "the helper {}", why));
  };
  if (node_.draining || holdings_.disk_full()) {
    const Result<> refused = refusal(node_.draining ? "is draining" : "has no staging space left");
    node_.loop.post([refused, done = std::move(done)] { done(refused); });
    return nullptr;
  }
  return [this, refusal, done = std::move(done)](const Result<>& synced) {
    done(node_.draining ? refusal("is draining") : synced);
  };
}

void Depot::hold(std::vector<Record> records, std::function<void(Result<>)> done) {
  auto on_synced = admit(std::move(done));
  if (!on_synced) return;
  watch_.await_placing(holdings_.add(std::move(records), std::move(on_synced)));
  if (holdings_.crowded()) write_back_.wake();
}

void Depot::hold(const Stripe& stripe, std::function<void(Result<>)> done) {
  auto on_synced = admit(std::move(done));
  if (!on_synced) return;
  node_.count("stripes_held");
  stripes_.add(stripe, std::move(on_synced));
  if (holdings_.crowded()) write_back_.wake();
}

void Depot::placed(const StepName& step, const std::vector<RecordKey>& keys, const Holders& holders) {
  Holders partners = holders;
  if (holders.size() > kMaxHolders || std::erase(partners, node_.self.incarnation) == 0) return;
  const bool packs = holders.front() == node_.self.incarnation;
  std::vector<HeldRef> records = holdings_.find(step, keys);
  std::erase_if(records, [](const HeldRef& held) { return !held->entry; });
  if (records.empty()) return;
  for (const HeldRef& held : records) {
    held->add_partners(partners);
    if (held->role == Held::Role::kPacker) continue;
    if (packs) {
      held->fresh = held->role == Held::Role::kUnplaced;
      held->packer = {};
    } else {
      held->role = Held::Role::kBackup;
      held->packer = holders.front();
      holdings_.uncache(*held);
    }
  }
  if (packs) write_back_.take(step, records);
  watch_.watch(partners);
}

void Depot::drain() {
  for (const StepName& step : holdings_.steps()) {
    const std::vector<HeldRef> records = holdings_.of(step);
    for (const HeldRef& held : records) {
      if (!held->entry) holdings_.drop(held);  // Nobody counts on it, and its disk may be stuck.
    }
    write_back_.take_now(step, records);
  }
}

const char* Depot::drain_obstacle() const {
  if (!holdings_.recovered()) return "it is reading its disk";
  if (!holdings_.batches().empty()) return "neither the store nor other helpers have taken its records";
  if (write_back_.writing()) return "it is writing to the store";
  return nullptr;
}

}  // namespace tp
