#include "helper/store_gate.hpp"

namespace tp {

Result<> StoreGate::pass() const {
  if (open_) return {};
  return fail(Code::kUnavailable, "this helper has yet to show another that they have the same store");
}

Result<> StoreGate::put(const std::string& key, const Buffers& contents) {
  return pass().and_then([&] { return store_.put(key, contents); });
}

Result<bool> StoreGate::create(const std::string& key, const Buffers& contents) {
  return pass().and_then([&] { return store_.create(key, contents); });
}

Result<bool> StoreGate::create_under(const std::string& head, const std::string& key,
                                     const Buffers& contents) {
  return pass().and_then([&] { return store_.create_under(head, key, contents); });
}

Result<Buffer> StoreGate::read(const std::string& key, uint64_t offset, uint64_t size) {
  return pass().and_then([&] { return store_.read(key, offset, size); });
}

Result<std::vector<StoreEntry>> StoreGate::list(const std::string& folder) {
  return pass().and_then([&] { return store_.list(folder); });
}

Result<> StoreGate::remove(const std::string& key) {
  return pass().and_then([&] { return store_.remove(key); });
}

Result<> StoreGate::sync(const std::string& folder) {
  return pass().and_then([&] { return store_.sync(folder); });
}

std::vector<Store*> StoreGate::parts() { return open_ ? store_.parts() : Store::parts(); }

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
