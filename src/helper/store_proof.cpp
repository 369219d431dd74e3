#include "helper/store_proof.hpp"

#include <spdlog/spdlog.h>

namespace tp {
namespace {

constexpr Duration kLeasesOutlasted = 10s;  // The others may be dead, and the store new on purpose.

std::string key_of(const std::string& name) { return ".starts/" + name; }

Result<> leave_file(Store& store, const std::string& name) {
  for (Store* part : store.parts()) {
    if (const Result<bool> created = part->create(key_of(name), {}); !created) return fail(created.error());
  }
  return {};
}

Result<> find_file(Store& store, const std::string& name) {
  for (Store* part : store.parts()) {
    if (const Result<Buffer> read = part->read_all(key_of(name)); !read) return fail(read.error());
  }
  return {};
}

}  // namespace

void HeldWorkers::run(Lane lane, std::function<void()> work, std::function<void()> done) {
  if (released_) return workers_.run(lane, std::move(work), std::move(done));
  held_.push_back({lane, std::move(work), std::move(done)});
}

void HeldWorkers::release() {
  released_ = true;
  for (Job& job : std::exchange(held_, {})) workers_.run(job.lane, std::move(job.work), std::move(job.done));
}

StoreProof::StoreProof(Node& node, HeldWorkers& workers, Store& store)
    : node_(node), workers_(workers), store_(store) {
  node_.directory.observe([this] {
    if (node_.directory.helper(node_.self.incarnation) != nullptr) workers_.release();
  });
}

const HelperEntry* StoreProof::living_fellow() const {
  for (const auto& [id, entry] : node_.directory.helpers()) {
    const HelperState state = node_.directory.state_of(entry);
    if (id != node_.self.id && (state == HelperState::kActive || state == HelperState::kDraining))
      return &entry;
  }
  return nullptr;
}

Inbox<Result<>> StoreProof::in_store(Result<> (*work)(Store&, const std::string&), std::string name) {
  const Inbox<Result<>> outcome(node_.loop);
  offload(
      workers_.unheld(), Lane::kControl,
      [work, &store = store_, name = std::move(name)] { return work(store, name); }, outcome);
  return outcome;
}

Task<std::optional<KvTransaction>> StoreProof::terms_of_joining() {
  const KvChange start = node_.directory.start();
  KvTransaction terms{.unchanged = {{std::string(keys::kStart), start.modified}}};
  const HelperEntry* fellow = living_fellow();
  if (fellow == nullptr || !start.value) {
    // Whoever sees the name must see this helper alive, or it would begin again.
    const HelperEntry own{.identity = node_.self, .wire_version = kWireVersion};
    if (node_.directory.state_of(own) != HelperState::kActive) co_return std::nullopt;
    const std::string name = fmt::format("{:016x}", static_cast<uint64_t>(node_.self.incarnation));
    terms.puts.emplace_back(keys::kStart, name);
    const Result<> left = co_await in_store(leave_file, name);
    if (!left) spdlog::warn("cannot join yet: {}", left.error().message);
    co_return left ? std::optional(terms) : std::nullopt;
  }
  const Identity other = fellow->identity;
  const Result<> found = co_await in_store(find_file, *start.value);
  if (found) co_return terms;
  if (found.error().code != Code::kNotFound) {
    spdlog::warn("cannot join yet: {}", found.error().message);
  } else if (missed_since_ = missed_since_.value_or(node_.loop.now());
             node_.loop.now() - *missed_since_ > kLeasesOutlasted) {
    refusal_ = {
        Code::kConflict,
        fmt::format("this helper's store is not the one that the pool's running helpers use, such as '{}' "
                    "at {}: it lacks their file {}. Give every helper the same store",
                    other.id, other.address, key_of(*start.value))};
  }
  co_return std::nullopt;
}

}  // namespace tp
