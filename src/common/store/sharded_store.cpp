#include "common/store/sharded_store.hpp"

#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>

#include "common/base/digest.hpp"
#include "common/format/layout.hpp"
#include "common/store/exclusive.hpp"
#include "common/store/keys.hpp"
#include "common/store/shards.hpp"

namespace tp {
namespace {

// The part of a key from its run's uid on. Nothing unless that run has a folder of its own.
std::optional<std::string_view> from_uid_on(std::string_view key) {
  const std::vector<std::string_view> parts = split(key, '/');
  const std::optional<RunUid> uid = parts.size() > 2 ? layout::uid_in(parts[2]) : std::nullopt;
  if (key.starts_with('.') || !uid || !uid->has_own_folder()) return std::nullopt;
  return key.substr(parts[0].size() + parts[1].size() + 2);
}

// True if the first shard has this file, or all of this folder.
bool is_in_catalog(std::string_view key) {
  const std::vector<std::string_view> parts = split(key, '/');
  if (key.starts_with('.')) return parts[0] == ".ledgers";
  if (from_uid_on(key)) return parts.size() > 3 && parts[3] != "steps";
  return parts.size() > 2 && parts[2] == "head";
}

class ShardedStore final : public Store, private Shards {
 public:
  explicit ShardedStore(std::vector<Shard> shards) : shards_(std::move(shards)), exclusive_(shards_.size()) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    return ready_to_write().and_then([&] { return store_of(key).put(key, contents); });
  }

  Result<> put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) override {
    return ready_to_write().and_then([&] { return store_of(key).put_leaving(key, contents, free_bytes); });
  }

  // That of the shard that will be full first.
  std::optional<StoreSpace> space() override {
    std::optional<StoreSpace> least;
    for (Store* part : parts()) {
      const std::optional<StoreSpace> space = part->space();
      if (space && (!least || space->free_bytes < least->free_bytes)) least = space;
    }
    return least;
  }

  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return ready_to_create(key).and_then([&] { return store_of(key).create(key, contents); });
  }

  Result<std::optional<Buffer>> agree(const std::string& key, const Buffer& mine) override {
    return ready_to_create(key).and_then([&] { return store_of(key).agree(key, mine); });
  }

  Result<bool> create_agreed(const std::string& key, const Buffers& contents) override {
    return ready_to_create(key).and_then([&] { return store_of(key).create_agreed(key, contents); });
  }

  Result<> end_agreement(const std::string& key) override {
    return ready_to_read().and_then([&] { return store_of(key).end_agreement(key); });
  }

  bool agrees_first() override { return std::ranges::any_of(parts(), &Store::agrees_first); }

  void expect_create(const std::string& key) override {
    if (marked_) store_of(key).expect_create(key);
  }

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    return ready_to_read().and_then([&] { return store_of(key).read(key, offset, size); });
  }

  Result<> remove(const std::string& key) override {
    return ready_to_read().and_then([&] { return store_of(key).remove(key); });
  }

  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    if (auto ready = ready_to_read(); !ready) return fail(ready.error());
    if (is_in_catalog(folder)) return store_of(folder).list(folder);
    std::vector<std::future<Result<std::vector<StoreEntry>>>> listings;
    listings.reserve(shards_.size());
    for (Store* part : parts()) {
      listings.push_back(std::async(kOnAThreadIfAny, [part, &folder] { return part->list(folder); }));
    }
    std::vector<StoreEntry> merged;
    for (auto& listing : listings) {
      auto entries = listing.get();
      if (!entries) return entries;  // A partial listing would pass for one with files missing.
      std::ranges::move(*entries, std::back_inserter(merged));
    }
    tidy_listing(merged);
    return merged;
  }

  Result<> sync(const std::string& folder) override {
    if (is_in_catalog(folder)) return store_of(folder).sync(folder);
    for (Store* part : parts()) {
      if (auto synced = part->sync(folder); !synced) return synced;
    }
    return {};
  }

  Result<bool> confirm(const std::string& key) override { return store_of(key).confirm(key); }

  Result<Shards*> shards() override { return static_cast<Shards*>(this); }

  std::vector<Store*> parts() override {
    std::vector<Store*> stores(shards_.size());
    std::ranges::transform(shards_, stores.begin(), [](const Shard& shard) { return shard.store.get(); });
    return stores;
  }

  // A store in front of this one gives itself as its only part while it is down.
  Result<StoreRoot*> root() override { return fail(Code::kUnavailable, "the store was down a moment ago"); }

  [[nodiscard]] size_t calls_at_once() const override {
    size_t most = 1;
    for (const Shard& shard : shards_) most = std::max(most, shard.store->calls_at_once());
    return most;
  }

  // Until the set is marked, someone else may yet mark these shards in another order.
  Result<> ready_to_read() {
    if (marked_) return {};
    return inspect_shards(shards_).map([&](bool marked) { marked_ = marked; });
  }

 private:
  Result<> ready_to_write() {
    if (marked_) return {};
    const std::lock_guard lock(marking_);  // Or this process's threads would be rivals.
    if (auto ready = ready_to_read(); !ready || marked_) return ready;
    return mark_shards(shards_).map([&] { marked_ = true; });
  }

  // Checked only when it matters, since hundreds of helpers may start at once, and most never create a file.
  Result<> ready_to_create(const std::string& key) {
    const size_t shard = home_of(key);
    if (auto ready = ready_to_write(); !ready || exclusive_[shard]) return ready;
    return check_exclusive_create(*shards_[shard].store).map([&] { exclusive_[shard] = true; });
  }

  // Part of the stored format.
  [[nodiscard]] ShardId home_of(const std::string& key) const override {
    if (is_in_catalog(key)) return 0;
    if (const std::optional<ShardId> named = shard_in_name(key)) return *named < shards_.size() ? *named : 0;
    return static_cast<ShardId>(checksum(bytes_of(from_uid_on(key).value_or(key))) % shards_.size());
  }

  [[nodiscard]] std::vector<ShardInfo> known() const override {
    std::vector<ShardInfo> table;
    for (ShardId id = 0; id < shards_.size(); ++id) table.push_back({.id = id, .has_catalog = id == 0});
    return table;
  }
  Result<> refresh() override { return {}; }
  Store& shard(ShardId id) { return *shards_[id < shards_.size() ? id : 0].store; }
  Result<ShardProbe> probe(ShardId id) override {
    const Result<Buffer> marker = shard(id).read_all(kShardMarker);
    if (!marker) return fail(Code::kUnavailable, "shard {}: {}", id, marker.error().message);
    return ShardProbe{.space = shard(id).space()};
  }
  Result<std::vector<StoreEntry>> list_on(ShardId id, const std::string& folder) override {
    return shard(id).list(folder);
  }
  Result<> sync_on(ShardId id, const std::string& folder) override { return shard(id).sync(folder); }

  Store& store_of(const std::string& key) { return *shards_[home_of(key)].store; }

  const std::vector<Shard> shards_;
  std::vector<std::atomic<bool>> exclusive_;
  std::atomic<bool> marked_ = false;
  std::mutex marking_;
};

}  // namespace

Result<std::unique_ptr<Store>> open_sharded_store(std::vector<Shard> shards) {
  auto store = std::make_unique<ShardedStore>(std::move(shards));
  if (auto ready = store->ready_to_read(); !ready) return fail(ready.error());
  return store;
}

}  // namespace tp
